// node serve.js DIR: serves the example page for the local cluster in DIR, with keyferry on the PATH.
// It stands in for the app's web server, its account service and the archive's file server.
// It gives anyone on this machine any token, so it is for trying things out.
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { dirname, extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const here = dirname(fileURLToPath(import.meta.url));
const types = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };

/** Resolves to the origin, and the server. `folders` maps the first part of a path to a folder. */
export function serve(dir, port, folders) {
  const content = async ({ pathname, searchParams }) => {
    if (pathname === "/token") {
      const args = ["token", "--dir", dir, "--life", "24h", "--", ...searchParams.getAll("label")];
      return (await promisify(execFile)("keyferry", args)).stdout.trim();
    }
    if (pathname === "/public.json") return readFile(join(dir, "public.json"));
    const [, first, ...rest] = pathname.split("/"); // URL has resolved any ".."
    if (first === "archive") return readFile(join(dir, first, ...rest));
    return readFile(Object.hasOwn(folders, first) ? join(folders[first], ...rest) : join(here, first));
  };
  const origin = () => `http://127.0.0.1:${server.address().port}`;
  const server = createServer(async (request, response) => {
    try {
      if (`http://${request.headers.host}` !== origin()) throw new Error("another site's name for this address");
      const url = new URL(request.url === "/" ? "/index.html" : request.url, origin());
      const body = await content(url);
      response.writeHead(200, { "Content-Type": types[extname(url.pathname)] ?? "text/plain" }).end(body);
    } catch {
      response.writeHead(404).end();
    }
  });
  return new Promise((resolve) => server.listen(port, "127.0.0.1", () => resolve({ origin: origin(), server })));
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const { origin } = await serve(process.argv[2] ?? "cluster", 8080, { keyferry: join(here, "../dist") });
  console.log(`Open ${origin}`);
}
