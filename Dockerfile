# The image holds the one static program, which deploy/package.sh builds:
#
#     deploy/package.sh && docker build -t roundhouse .
FROM scratch
COPY dist/roundhouse /usr/local/bin/roundhouse
# An image without a shell gets a folder only by copying something into it. New volumes take their owner from these.
COPY --chown=65532:65532 LICENSE /var/lib/roundhouse/
COPY --chown=65532:65532 LICENSE /tmp/
USER 65532:65532
ENV PATH=/usr/local/bin
EXPOSE 7300 7400
ENTRYPOINT ["roundhouse"]
CMD ["node", "--config", "/etc/roundhouse/config.json", "--dir", "/var/lib/roundhouse", "--restart"]
