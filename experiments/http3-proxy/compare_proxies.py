"""Compares HTTP/3 proxies on one core, in front of the same HTTP/1.1 server.

Usage: compare_proxies.py --nginx PATH --caddy PATH --load PATH QUIC_HANDOFF...

It needs an nginx with HTTP/3, at least 4 cores, and the generator of
`cargo build --release -p quic-handoff-gateway-tools --example http3_load`.
It uses fixed loopback ports, so run it in its own network namespace.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

# The connection count, and the open requests of the busiest connection.
WORKLOADS = {"uneven": (100, 100), "single": (400, 1), "one": (1, 1)}
NGINX = """
daemon off; master_process off; pid {name}.pid; error_log stderr error;
events {{ worker_connections 8192; }}
http {{
  access_log off; keepalive_requests 1000000000;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  {body}
}}
"""
BACKEND = "server { listen 127.0.0.1:8080 reuseport backlog=4096; return 200 $uri; }"
NGINX_PROXY = """
upstream backend { server 127.0.0.1:8080; keepalive 2048; keepalive_requests 1000000000; }
server {
  listen 127.0.0.1:4433 quic reuseport rcvbuf=4m sndbuf=4m; quic_gso on;
  ssl_certificate site/node-1/server.pem; ssl_certificate_key site/node-1/server.key;
  location / {
    proxy_pass http://backend; proxy_http_version 1.1; proxy_set_header Connection "";
    proxy_set_header Host $host; proxy_set_header X-Forwarded-For $remote_addr;
    proxy_set_header X-Forwarded-Proto https;
  }
}
"""
CADDYFILE = """
{
  admin off
  auto_https off
  persist_config off
  storage file_system caddy
}
https://localhost:4433 {
  bind 127.0.0.1
  tls site/node-1/server.pem site/node-1/server.key
  reverse_proxy 127.0.0.1:8080 {
    transport http {
      keepalive_idle_conns 2048
      keepalive_idle_conns_per_host 2048
      compression off
    }
  }
}
"""


@contextlib.contextmanager
def run_processes(commands: list[list[str]], cores: list[int]) -> Iterator[list[int]]:
    """Start `commands` on `cores`, and yield their process IDs."""
    prefix = ["taskset", "-c", ",".join(map(str, cores))]
    environment = os.environ | {"GOGC": "400", "XDG_DATA_HOME": "."}
    with Path("processes.log").open("a") as log:
        processes = [
            subprocess.Popen(prefix + command, stderr=log, env=environment)
            for command in commands
        ]
    try:
        time.sleep(2)
        yield [process.pid for process in processes]
    finally:
        for process in processes:
            process.kill()
            process.wait()


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_steal_seconds(core: int) -> float:
    line = Path("/proc/stat").read_text().splitlines()[1 + core]
    return int(line.split()[8]) / os.sysconf("SC_CLK_TCK")


def measure_load(command: list[str], pids: list[int], core: int, seconds: int) -> str:
    """Run the generator `command` against the proxy that consists of `pids` on `core`."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        assert load.stdout is not None and load.stdout.readline() == "ready\n"

        def read_counters() -> list[float]:
            return [read_steal_seconds(core), *map(read_cpu_seconds, [load.pid, *pids])]

        before = read_counters()
        time.sleep(seconds - 0.1)
        shares = [(b - a) / (seconds - 0.1) for a, b in zip(before, read_counters())]
        results = json.loads(load.stdout.readline())
    steal, generator, *proxy = shares
    rate = results["request_count"] / seconds
    return (
        f"{rate:7.0f}/s, {rate / sum(proxy):7.0f} for each CPU second"
        f" ({' + '.join(f'{1e6 * share / rate:.1f}' for share in proxy)} us),"
        f" median {results['median_us']} us, p99 {results['p99_us']} us,"
        f" steal {steal:.0%}, generator {generator:.1f} cores"
    )


def write_nginx_command(nginx: str, name: str, body: str) -> list[str]:
    Path(f"{name}.conf").write_text(NGINX.format(name=name, body=body))
    return [nginx, "-p", os.getcwd(), "-c", f"{name}.conf"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=os.path.abspath)
    for option in ("--nginx", "--load"):
        parser.add_argument(option, required=True, type=os.path.abspath)
    parser.add_argument("--caddy", type=os.path.abspath)
    parser.add_argument("--workloads", default=",".join(WORKLOADS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5)
    arguments = parser.parse_args()
    proxy_core, *backend_cores = sorted(os.sched_getaffinity(0))[:3]
    load_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[3:]))
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        options = (
            "init --dir site --site bench --service-address 127.0.0.1:4433 --node 127.0.0.1:5100"
            " --workers 1 --application gateway --connector 127.0.0.1:7400"
            " --http-backend 127.0.0.1:8080"
        )
        init_command = [arguments.binaries[0], *options.split()]
        subprocess.run(init_command, check=True, stdout=subprocess.DEVNULL)
        proxies = {
            Path(binary).name: [
                [binary, "node", "--config", "site/node-1/node.toml"],
                [binary, "connector", "--config", "site/connector/connector.toml"],
            ]
            for binary in arguments.binaries
        }
        proxies["nginx"] = [write_nginx_command(arguments.nginx, "proxy", NGINX_PROXY)]
        if arguments.caddy:
            Path("Caddyfile").write_text(CADDYFILE)
            proxies["caddy"] = [[arguments.caddy, "run"]]
        backend = write_nginx_command(arguments.nginx, "backend", BACKEND)
        with run_processes([backend] * len(backend_cores), backend_cores):
            for workload in arguments.workloads.split(","):
                connection_count, max_streams = WORKLOADS[workload]
                options = (
                    "--server 127.0.0.1:4433 --ca-certificate site/ca.pem"
                    f" --connections {connection_count} --max-streams {max_streams}"
                    f" --seconds {arguments.seconds}"
                )
                load = ["taskset", "-c", load_cores, arguments.load, *options.split()]
                for name, commands in list(proxies.items()) * arguments.repeats:
                    with run_processes(commands, [proxy_core]) as pids:
                        line = measure_load(load, pids, proxy_core, arguments.seconds)
                    print(f"{workload:7} {name:13} {line}", flush=True)


if __name__ == "__main__":
    main()
