// Builds the Go client into dist/, beside the part of Go's runtime that is written in JavaScript.
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { shrink } from "./shrink.js";

// The older garbage collector makes the download 12 kB smaller.
const env = { ...process.env, GOOS: "js", GOARCH: "wasm", GOEXPERIMENT: "nosimd,nogreenteagc" };
const go = (...args) => execFileSync("go", args, { env, encoding: "utf8", stdio: ["ignore", "pipe", "inherit"] });

rmSync("dist", { recursive: true, force: true });
mkdirSync("dist");

// Inlining adds a tenth to the download, so only the arithmetic of the curves keeps it.
const inlined = ["math/bits", "encoding/binary", "filippo.io/edwards25519/field", "filippo.io/nistec/internal/fiat"];
// Slices on the stack and open-coded defers add 9 kB.
const small = "-gcflags=all=-l -d=variablemakethreshold=0,noopendefer=1";
const flags = [small, ...inlined.map((pattern) => `-gcflags=${pattern}=`)];
const bare = ["-trimpath", "-buildvcs=false", "-ldflags=-w -buildid="]; // so that every checkout gives the same size
go("build", "-tags=nohttp", ...bare, ...flags, "-o", "dist/keyferry.wasm", "../wasm");
// crypto/ecdsa links every NIST curve, but the protocol's only one is P-256.
const otherCurves = /^crypto_internal_fips140_.*p(224|384|521)/i;
// Both crypto/ecdsa and the VRF have P-256's table of multiples of the generator, which does not compress.
const multiples = { prefix: Buffer.from("3c14a918d430e779", "hex"), length: 43 * 32 * 64 };
writeFileSync("dist/keyferry.wasm", shrink(readFileSync("dist/keyferry.wasm"), otherCurves, multiples));

// Go's script sets Go, fs and process on globalThis. Inside this function, that is an object of our own.
// Go's timers outlast the calls that set them, so they must not keep Node running. Bridge.call does that.
const root = go("env", "GOROOT").trim();
writeFileSync(
  "dist/runtime.js",
  `const later = (f, ms) => { const timer = setTimeout(f, ms); return timer.unref?.() ?? timer; };
export function install(globalThis) {
const setTimeout = later;
const fs = { writeSync: (fd, bytes) => globalThis.fs.writeSync(fd, bytes) };
${readFileSync(`${root}/lib/wasm/wasm_exec.js`, "utf8")}
return new globalThis.Go();
}
`,
);
copyFileSync(`${root}/LICENSE`, "dist/LICENSE.go.txt");
copyFileSync("../../LICENSE", "dist/LICENSE");
