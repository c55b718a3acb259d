# Untested: no test of the project applies this file. It runs the node of /etc/quic-handoff, whose
# files the image's user 65532 must own. The machine needs the values of systemd/sysctl.conf, and
# net.ipv4.ip_unprivileged_port_start = 443 if the node binds that port.
services:
  node:
    build: { context: .., dockerfile: deploy/Dockerfile }
    network_mode: host
    restart: unless-stopped
    # This must exceed drain.timeout and drain.balancer_timeout.
    stop_grace_period: 150s
    read_only: true
    cap_drop: [ALL]
    volumes:
      - /etc/quic-handoff:/etc/quic-handoff:ro
      - state:/var/lib/quic-handoff-node
volumes:
  state:
