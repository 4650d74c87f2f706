# After scripts/package: docker build --file packaging/Dockerfile --tag finchpost dist
FROM debian:bookworm-slim
# ADD unpacks the tarball with its modification times, which the AOT caches record.
ADD finchpost-*-linux-*.tar.gz /opt/
RUN ln -s /opt/finchpost-*/bin/finchpost /usr/local/bin/finchpost \
 && useradd --uid 10001 --home-dir /data finchpost \
 && install --directory --owner finchpost --mode 700 /data
USER finchpost
WORKDIR /data
VOLUME /data
ENTRYPOINT ["finchpost"]
CMD ["mirror", "run"]
