# Appended to lab.py in the cases with a bucket: commands reach the case's store through TLS, since 0.7.0 refuses plain HTTP.
import socket as _socket, ssl as _ssl, threading as _threading
_fronts, _kf, _begin = {}, kf, begin


def _pipe(a, b):
    import select
    try:
        while True:
            for s in [a] if a.pending() else select.select([a, b], [], [])[0]:
                if not (chunk := s.recv(65536)):
                    return
                (b if s is a else a).sendall(chunk)
    except OSError:
        pass
    finally:
        a.close(); b.close()


def _front():
    url = os.environ.get("AWS_ENDPOINT_URL", "")
    if not url.startswith("http://127.0.0.1:"):
        return
    if url not in _fronts:
        if not _fronts:
            subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=store", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", T + "/tls.key", "-out", T + "/tls.pem"], check=True, capture_output=True)
        context = _ssl.SSLContext(_ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(T + "/tls.pem", T + "/tls.key")
        listener = _socket.create_server(("127.0.0.1", 0))

        def accept():
            while True:
                c = listener.accept()[0]
                _threading.Thread(daemon=True, target=lambda c=c: _pipe(context.wrap_socket(c, server_side=True), _socket.create_connection(("127.0.0.1", int(url.split(":")[2]))))).start()
        _threading.Thread(target=accept, daemon=True).start()
        _fronts[url] = "https://127.0.0.1:%d" % listener.getsockname()[1]
    os.environ.update(AWS_ENDPOINT_URL=_fronts[url], AWS_CA_BUNDLE=T + "/tls.pem")


def kf(*args, **options):
    _front()
    return _kf(*args, **options)


def begin(*args, **options):
    _front()
    return _begin(*args, **options)
