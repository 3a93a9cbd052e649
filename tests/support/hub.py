"""A local stand-in for the Hugging Face Hub, with one repository."""

import contextlib
import hashlib
import http.server
import json
import threading


class HubHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.wfile.write(self.do_HEAD())

    def do_HEAD(self):
        commits, path = self.server.commits, self.path.partition("?")[0]
        if error := self.server.select_error(self.command, path):
            status, headers = error
            self.send_response(status)
            for name, value in (headers | {"Content-Length": "0"}).items():
                self.send_header(name, value)
            self.end_headers()
            return b""
        commit = next((commit for commit in commits if commit in path), [*commits][-1])
        if path.startswith("/api/"):
            siblings = [{"rfilename": name} for name in commits[commit]]
            body = json.dumps({"id": "owner/model", "sha": commit, "siblings": siblings}).encode()
        else:
            body = commits[commit][path.rpartition("/")[2]]
        is_large = path.endswith((".safetensors", ".gguf"))
        digest = hashlib.sha256(body) if is_large else hashlib.sha1(b"blob %d\0%b" % (len(body), body))
        if byte_range := self.headers["Range"]:
            first, last = byte_range.removeprefix("bytes=").split("-")
            body = body[int(first) : int(last) + 1 if last else None]
        self.send_response(206 if byte_range else 200)
        self.send_header("X-Repo-Commit", commit)
        self.send_header("ETag", f'"{digest.hexdigest()}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        return body

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_hub(commits, select_error=lambda method, path: None):
    """`commits` has the files of each commit, and `main` is its last. Yields the variables that select this Hub.

    `select_error` sees each request, and may return the status and the headers of an error.
    """
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.commits, server.select_error = commits, select_error
        threading.Thread(target=server.serve_forever).start()
        try:
            yield {"HF_ENDPOINT": f"http://127.0.0.1:{server.server_port}", "NO_PROXY": "127.0.0.1"}
        finally:
            server.shutdown()


def select_hub(monkeypatch, variables):
    """Direct this process to the Hub of `serve_hub`. The library reads its variables only once."""
    from huggingface_hub import close_session, constants

    template = constants.HUGGINGFACE_CO_URL_TEMPLATE.replace(constants.ENDPOINT, variables["HF_ENDPOINT"])
    monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
    monkeypatch.setattr(constants, "ENDPOINT", variables["HF_ENDPOINT"])
    monkeypatch.setattr("huggingface_hub.hf_api.api.endpoint", variables["HF_ENDPOINT"])
    monkeypatch.setenv("NO_PROXY", variables["NO_PROXY"])
    close_session()
