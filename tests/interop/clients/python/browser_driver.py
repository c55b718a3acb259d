"""The driver of a headless browser. Usage: browser_driver.py chromium|firefox PORT CA_FILE

It opens browser_driver.html, and relays the suite's messages to it over a WebSocket.
"""

import asyncio
import hashlib
import json
import os
import ssl
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlencode

from messages import receive_commands, write_output
from websockets.asyncio.server import ServerConnection, serve
from websockets.http11 import Request, Response

# No name resolves, so the browser reaches nothing but loopback addresses.
FIREFOX_PREFERENCES = {
    "network.dns.disabled": True,
    "network.trr.mode": 5,
    "network.proxy.type": 0,
    "network.captive-portal-service.enabled": False,
    "network.connectivity-service.enabled": False,
    "datareporting.policy.dataSubmissionEnabled": False,
    "browser.newtabpage.enabled": False,
    "dom.ipc.processPrelaunch.enabled": False,
    # Otherwise Firefox opens a second connection, and the cases expect one.
    "network.http.speculative-parallel-limit": 0,
}


def prepare_browser(name: str) -> list[str]:
    """Create a profile in TMPDIR, which the suite removes, and return a command line."""
    profile = Path(tempfile.mkdtemp())
    if name == "chromium":
        return [
            "chromium",
            f"--user-data-dir={profile}",
            *json.loads(os.environ["CHROMIUM_ARGUMENTS"]),
        ]
    lines = (
        f"user_pref({json.dumps(key)}, {json.dumps(value)});\n"
        for key, value in FIREFOX_PREFERENCES.items()
    )
    (profile / "user.js").write_text("".join(lines))
    return ["firefox-esr", "--headless", "--no-remote", "--profile", str(profile)]


async def run_driver(name: str, port: str, ca_path: Path) -> None:
    page: asyncio.Future[ServerConnection] = asyncio.Future()

    async def relay_events(connection: ServerConnection) -> None:
        page.set_result(connection)
        async for event in connection:
            assert isinstance(event, bytes)
            write_output(event)

    def serve_page(connection: ServerConnection, request: Request) -> Response | None:
        """Serve the page over HTTP, because Firefox gives a file the opaque origin `null`."""
        if "Upgrade" in request.headers:
            return None
        response = connection.respond(
            200, Path(__file__).with_suffix(".html").read_text()
        )
        del response.headers["Content-Type"]
        response.headers["Content-Type"] = "text/html; charset=utf-8"
        return response

    certificate = ssl.PEM_cert_to_DER_cert(ca_path.with_name("server.pem").read_text())
    async with serve(
        relay_events,
        "127.0.0.1",
        0,
        process_request=serve_page,
        compression=None,
        max_size=None,
        ping_interval=None,
    ) as server:
        parameters = {
            "port": port,
            "relayPort": next(iter(server.sockets)).getsockname()[1],
            "certificateHash": hashlib.sha256(certificate).hexdigest(),
        }
        url = f"http://127.0.0.1:{parameters['relayPort']}/"
        browser = await asyncio.create_subprocess_exec(
            *prepare_browser(name),
            f"{url}?{urlencode(parameters)}",
            stdin=asyncio.subprocess.DEVNULL,
            stdout=sys.stderr,
        )
        try:
            async for command in receive_commands():
                await (await page).send(command.encode())
        finally:
            browser.kill()


if __name__ == "__main__":
    asyncio.run(run_driver(sys.argv[1], sys.argv[2], Path(sys.argv[3])))
