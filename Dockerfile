# Usage: docs/containers.md.
FROM python:3.11-slim

# "[transformers]" adds the backend for real models.
ARG EXTRAS=""
COPY pyproject.toml README.md /opt/stagewire/
COPY src /opt/stagewire/src
RUN pip install --no-cache-dir "/opt/stagewire${EXTRAS}"
RUN useradd --uid 10001 stagewire && install -d -m 700 -o stagewire /var/lib/stagewire /var/cache/stagewire

ENV STAGEWIRE_LISTEN=0.0.0.0:7000 \
    STAGEWIRE_HTTP=0.0.0.0:8000 \
    STAGEWIRE_METRICS=0.0.0.0:9400 \
    STAGEWIRE_DATA_DIR=/var/lib/stagewire/data \
    STAGEWIRE_STATE_DIR=/var/lib/stagewire/state \
    HF_HOME=/var/cache/stagewire \
    XDG_CACHE_HOME=/var/cache/stagewire
USER 10001
EXPOSE 7000/tcp 7000/udp 8000/tcp 9400/tcp
ENTRYPOINT ["stagewire"]
CMD ["stage"]
