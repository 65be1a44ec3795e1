# From the repository's root:  docker build -f deploy/Dockerfile -t headwater .
# docs/operate/join.md shows how to run it.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo install --locked --path . --root /installed

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 headwater \
    && install -d -o headwater -m 700 /member
COPY --from=build /installed/bin/headwater /usr/local/bin/headwater
USER headwater
# The member's folder: node.toml, the manifest, keys, tokens and data.
VOLUME /member
WORKDIR /member
ENTRYPOINT ["headwater"]
CMD ["--json", "node", "node.toml"]
