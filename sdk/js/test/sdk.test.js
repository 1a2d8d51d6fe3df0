// Takes Node, Chromium and Kotlin through one local cluster's move and retirement. The first two use
// the packed tarball, installed outside the checkout.
import assert from "node:assert/strict";
import { cp, mkdir, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { gzipSync } from "node:zlib";
import { chromium } from "playwright-core";
import { serve } from "../example/serve.js";
import { Cluster, run } from "./cluster.js";

/** The Ed25519 public key of the seed of 32 zeros, with which the story attests. */
const DEVICE_KEY = "3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29";

process.env.PATH = [resolve("../../bin"), resolve("node_modules/kotlin-compiler/bin"), process.env.PATH].join(
  delimiter,
);
const which = (program) => run("which", [program]).catch(() => "");
const [browserPath, javac] = [await which("chromium"), await which("javac")];
const needsBrowser = { skip: !browserPath && "chromium is not on the PATH" };
const needsJava = { skip: (process.platform !== "linux" || !javac) && "it needs Linux and a JDK" };

const work = await mkdtemp(join(tmpdir(), "keyferry-sdk-"));
const [app, jvm] = [join(work, "app"), join(work, "jvm")];
const dist = join(app, "node_modules/keyferry/dist");
const cluster = new Cluster(join(work, "cluster"));
const { origin, server } = await serve(cluster.dir, 0, { keyferry: dist, test: resolve("test") });
let tarball, browser, context, pin;

async function install() {
  tarball = join(work, (await run("npm", ["pack", "--silent", "--pack-destination", work])).split("\n").at(-1));
  await mkdir(app);
  await writeFile(join(app, "package.json"), '{"type": "module"}');
  await run("npm", ["install", "--offline", "--no-audit", tarball], { cwd: app });
  await cp("test", app, { recursive: true });
}

before(async () => {
  await Promise.all([install(), needsJava.skip || run("../mobile/jvm/build.sh", [jvm])]);
  await cluster.start(origin);
  if (needsBrowser.skip) return;
  browser = await chromium.launch({ executablePath: browserPath });
  context = await browser.newContext({ ignoreHTTPSErrors: true }); // for the cluster's own authority
});

after(async () => {
  server.close();
  await browser?.close();
  await cluster.keyferry("down").finally(() => rm(work, { recursive: true }));
});

async function onPage(at, use) {
  const page = await context.newPage();
  await page.goto(at);
  return use(page).finally(() => page.close());
}

/** Presses one of the example's buttons, and returns the last line that follows. */
async function press(page, button) {
  const before = await page.getByRole("listitem").count();
  await page.getByRole("button", { name: button }).click();
  await page.getByRole("listitem").nth(before).waitFor();
  return page.getByRole("listitem").last().textContent();
}

function inNode(chapter) {
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: cluster.authorities };
  return run("node", ["node.js", chapter, JSON.stringify({ origin, user: "node", pin })], { cwd: app, env });
}

function inChromium(chapter) {
  const tell = async ([chapter, setting]) =>
    (await import("/test/story.js")).tell(chapter, (await import("keyferry")).indexedDBStorage, setting);
  return onPage(origin, (page) => page.evaluate(tell, [chapter, { origin, user: "chromium", pin }]));
}

async function inKotlin(chapter) {
  const tokens = {
    LOOKUP_TOKEN: await cluster.keyferry("token"),
    OWNER_TOKEN: await cluster.keyferry("token", "kotlin"),
  };
  const args = [
    `-Djava.library.path=${jvm}`,
    "-cp",
    `${jvm}/classes:${jvm}/story.jar`,
    "StoryKt",
    chapter,
    cluster.dir,
  ];
  await run("java", args, { env: { ...process.env, ...tokens } });
}

function tellInJavaScript(chapter) {
  test(`${chapter}, in Node`, () => inNode(chapter));
  test(`${chapter}, in Chromium`, needsBrowser, () => inChromium(chapter));
}

test("the package is under 2 MB compressed", async (t) => {
  const wasm = await readFile(join(dist, "keyferry.wasm"));
  const { size } = await stat(tarball);
  t.diagnostic(
    `tarball ${size} bytes; keyferry.wasm ${wasm.length}, or ${gzipSync(wasm, { level: 9 }).length} with gzip`,
  );
  assert.ok(size < 2_000_000, `the tarball has ${size} bytes`);
});

test("an app type-checks against the package", () =>
  run("tsc", ["--noEmit", "--strict", "--module", "nodenext", "types.ts"], { cwd: app }));

for (const chapter of ["beforeMove", "mistakes", "badNetworks"]) tellInJavaScript(chapter);
test("beforeMove, in Kotlin", needsJava, () => inKotlin("beforeMove"));

test("the example page saves a value, and keeps its state from a second tab", needsBrowser, () =>
  onPage(origin, async (page) => {
    assert.match(await press(page, "Save"), /^alice is my-public-key, version 0, in log 0/);
    assert.match(await onPage(origin, (tab) => tab.getByRole("listitem").textContent()), /^StateError: .* is in use/);
  }),
);

test("a page of another origin cannot call the cluster", needsBrowser, async (t) => {
  const other = await serve(cluster.dir, 0, { keyferry: dist });
  t.after(() => other.server.close());
  assert.match(await onPage(other.origin, (page) => press(page, "Look up")), /^RefusedError: .*Failed to fetch/);
});

test("the operator moves the directory", async () => {
  pin = await cluster.move(DEVICE_KEY);
});
tellInJavaScript("afterMove");
test("afterMove, in Kotlin", needsJava, () => inKotlin("afterMove"));

test("the example page catches up", needsBrowser, () =>
  onPage(origin, async (page) => {
    assert.equal(await press(page, "Catch up"), "caught up: log 0 is closed, log 1 is open");
    assert.match(await press(page, "Look up"), /^alice is my-public-key, version 0, in log 1/);
  }),
);

test("the operator retires the old log", () => cluster.retire());
tellInJavaScript("afterRetirement");
