# Untested: no test of the project builds or applies this file.
# From the repository root: docker build -f deploy/Dockerfile -t quic-handoff .
# compose.yaml runs it. With `docker run`, pass --stop-timeout 150: the default of 10 s kills a node during its drain.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package quic-handoff-cli --no-default-features

FROM debian:bookworm-slim
COPY --from=build /source/target/release/quic-handoff /usr/bin/quic-handoff
RUN install -d -o 65532 -g 65532 /var/lib/quic-handoff-node
ENV STATE_DIRECTORY=/var/lib/quic-handoff-node
USER 65532:65532
ENTRYPOINT ["/usr/bin/quic-handoff"]
CMD ["node", "--config", "/etc/quic-handoff/node.toml"]
