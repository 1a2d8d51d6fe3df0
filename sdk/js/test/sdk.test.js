// Takes Node, Chromium and Kotlin through one local cluster's move and retirement. The first two use
// the packed tarball, installed outside the checkout.
import assert from "node:assert/strict";
import { cp, mkdir, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import { chromium } from "playwright-core";
import webpack from "webpack";
import { serve } from "../example/serve.js";
import { Cluster, run } from "./cluster.js";
import { checkContract } from "./contract.js";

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

/** Returns a text without the marks that isolate other people's words in it. */
const plain = async (locator) => (await locator.textContent()).replace(/[\u2068\u2069]/g, "");
const button = (page, name) => page.getByRole("button", { name });

/** Presses one of the example's buttons, and returns the last line that follows. */
async function press(page, name, how = "click") {
  const before = await page.getByRole("listitem").count();
  await button(page, name)[how]();
  await page.getByRole("listitem").nth(before).waitFor();
  await page.locator("fieldset:enabled").waitFor();
  return plain(page.getByRole("listitem").last());
}

/** Presses a button, and returns the question that follows. */
async function question(page, name) {
  await button(page, name).click();
  return plain(page.getByRole("alert"));
}

function inNode(chapter, steps) {
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: cluster.authorities };
  return run("node", ["node.js", chapter, JSON.stringify({ origin, user: "node", pin, steps })], { cwd: app, env });
}

function inChromium(chapter, steps) {
  const tell = async ([chapter, setting]) =>
    (await import("/test/story.js")).tell(chapter, (await import("keyferry")).indexedDBStorage, setting);
  return onPage(origin, (page) => page.evaluate(tell, [chapter, { origin, user: "chromium", pin, steps }]));
}

const java = [`-Djava.library.path=${jvm}`, "-cp", `${jvm}/classes:${jvm}/story.jar`];

async function inKotlin(chapter, on = cluster) {
  const tokens = {
    LOOKUP_TOKEN: await on.keyferry("token"),
    OWNER_TOKEN: await on.keyferry("token", "kotlin"),
  };
  await run("java", [...java, "StoryKt", chapter, on.dir], { env: { ...process.env, ...tokens } });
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

test("webpack bundles the package for a browser", async () => {
  const options = { mode: "none", context: app, entry: "./story.js", output: { path: join(work, "bundled") } };
  const stats = await promisify(webpack)(options);
  assert.ok(!stats.hasErrors(), stats.toString());
});

for (const chapter of ["beforeMove", "restarts", "overlaps", "expects", "mistakes", "reusedOptions", "badNetworks"]) {
  tellInJavaScript(chapter);
}
for (const chapter of ["yields", "bursts", "archives"]) tellInJavaScript(chapter);
test("beforeMove, in Kotlin", needsJava, () => inKotlin("beforeMove"));

const languages = [
  ["Go", {}, (_, dir) => run("go", ["run", "../contract", dir])],
  ["Node", {}, (steps) => inNode("contract", steps)],
  ["Chromium", needsBrowser, (steps) => inChromium("contract", steps)],
  ["Kotlin", needsJava, (_, dir) => run("java", [...java, "ContractKt", dir])],
];
for (const [language, needs, take] of languages) {
  test(`the contract, in ${language}`, needs, () => checkContract(cluster, language, take));
}

test("the example page saves a value once, and keeps its state from a second tab", needsBrowser, () =>
  onPage(origin, async (page) => {
    const saved = await press(page, "Save", "dblclick");
    assert.match(saved, /^Saved and verified: “alice” is “my-public-key”, version 0, in log 0/);
    assert.match(await press(page, "Look up"), /^Verified: “alice” is “my-public-key”, version 0/);
    assert.equal(await page.getByRole("listitem").count(), 2);
    assert.match(await onPage(origin, (tab) => plain(tab.getByRole("listitem"))), /open in another tab/);
  }),
);

test("the example page takes no blank label, and shows its latest line on a small screen", needsBrowser, () =>
  onPage(origin, async (page) => {
    await page.setViewportSize({ width: 320, height: 400 });
    await page.getByLabel("Label").fill(" ");
    await button(page, "Save").click();
    await page.getByLabel("Label").fill("contact-1");
    for (let i = 0; i < 5; i++) assert.match(await press(page, "Look up"), /^Verified: “contact-1”/);
    assert.equal(await page.getByRole("listitem").count(), 5);
    const { y, height } = await page.getByRole("listitem").last().boundingBox();
    assert.ok(y >= 0 && y + height <= 401, `the line is at ${y}`);
  }),
);

test("the example page asks again for a token that it failed to get", needsBrowser, () =>
  onPage(origin, async (page) => {
    await page.route("**/token", (route) => route.fulfill({ status: 500, body: "broken" }));
    assert.doesNotMatch(await press(page, "Look up"), /Verified|Error/);
    await page.unrouteAll();
    assert.match(await press(page, "Look up"), /^Verified/);
  }),
);

test("the example page waits for the user at a conflict, a changed key and an erasure", needsBrowser, () =>
  onPage(origin, async (page) => {
    await page.getByLabel("Label").fill("bob");
    await press(page, "Save");
    await cluster.keyferry("update", "--device=tablet", "bob", "<b>theirs");
    await page.getByLabel("Value").fill("mine");
    assert.match(await question(page, "Save"), /another device wrote first\s*“bob” is “<b>theirs”, version 1/);
    assert.ok(await button(page, /^Save$/).isDisabled());
    assert.match(await press(page, "Replace it with mine"), /^Saved and verified: “bob” is “mine”, version 2/);

    const warning = /Another device set “bob” to “<b>theirs”/;
    assert.match(await question(page, "Catch up"), warning);
    await page.reload();
    assert.match(await question(page, "Catch up"), warning);
    await press(page, "I have seen this");
    assert.match(await press(page, "Catch up"), /^Caught up/);

    await cluster.keyferry("erase", "bob");
    assert.match(await question(page, "Catch up"), /The operator erased “bob”/);
    await press(page, "I have seen this");
  }),
);

test("the storage opens a database again that was closed, but not one that was deleted", needsBrowser, async () => {
  const outcomes = async () => {
    const { indexedDBStorage } = await import("keyferry");
    const { transaction } = IDBDatabase.prototype;
    let connection;
    IDBDatabase.prototype.transaction = function (...args) {
      connection = this.name === "closing" ? this : connection;
      return transaction.apply(this, args);
    };
    const storage = await indexedDBStorage("closing");
    const save = (n) => storage.save([{ key: Uint8Array.of(n), value: Uint8Array.of(n) }]);
    await save(1);
    connection.close();
    await save(2);
    connection.close();
    const kept = (await storage.load()).length;
    connection.close();
    await new Promise((deleted) => Object.assign(indexedDB.deleteDatabase("closing"), { onsuccess: deleted }));
    return [kept, await save(3).catch(String), await save(4).catch(String)];
  };
  const deleted = 'Error: "closing" was deleted while it was in use';
  assert.deepEqual(await onPage(origin, (page) => page.evaluate(outcomes)), [2, deleted, deleted]);
});

test("a database that the browser has dropped is no new device until the app says so", needsBrowser, async () => {
  const outcomes = async () => {
    const { deleteIndexedDBStorage, indexedDBStorage } = await import("keyferry");
    await (await indexedDBStorage("dropped")).close();
    await new Promise((deleted) => Object.assign(indexedDB.deleteDatabase("dropped"), { onsuccess: deleted }));
    const refusal = () => indexedDBStorage("dropped").catch((error) => `${error.name} ${error.code}`);
    const refusals = [await refusal(), await refusal()];
    await deleteIndexedDBStorage("dropped");
    return [...refusals, await (await indexedDBStorage("dropped")).load()];
  };
  const lost = "StateError invalid";
  assert.deepEqual(await onPage(origin, (page) => page.evaluate(outcomes)), [lost, lost, []]);
});

test("the storage waits for a holder that is about to go", needsBrowser, async () => {
  const reopen = async () => {
    const { indexedDBStorage } = await import("keyferry");
    const first = await indexedDBStorage("reloading");
    const [second] = await Promise.all([indexedDBStorage("reloading"), first.load().then(first.close)]);
    return second.load();
  };
  assert.deepEqual(await onPage(origin, (page) => page.evaluate(reopen)), []);
});

test("a page of another origin cannot call the cluster", needsBrowser, async (t) => {
  const other = await serve(cluster.dir, 0, { keyferry: dist });
  t.after(() => other.server.close());
  assert.match(await onPage(other.origin, (page) => press(page, "Look up")), /^The directory cannot be reached/);
});

test("the operator moves the directory", async () => {
  pin = await cluster.move(DEVICE_KEY);
});
tellInJavaScript("afterMove");
for (const chapter of ["afterMove", "beforeCrash", "afterCrash"]) {
  test(`${chapter}, in Kotlin`, needsJava, () => inKotlin(chapter));
}

test("the example page catches up", needsBrowser, () =>
  onPage(origin, async (page) => {
    assert.equal(await press(page, "Catch up"), "Caught up: log 0 is verified to its end, log 1 is verified so far.");
    assert.match(await press(page, "Look up"), /^Verified: “alice” is “my-public-key”, version 0, in log 1/);
  }),
);

test("the operator retires the old log", () => cluster.retire());
tellInJavaScript("afterRetirement");

test("the examples distrust a revived label until the user has checked it", async (t) => {
  const robbed = new Cluster(join(work, "robbed"));
  const site = await serve(robbed.dir, 0, { keyferry: dist });
  t.after(() => robbed.keyferry("down").finally(() => site.server.close()));
  const kotlin = (chapter) => t.test(`${chapter}, in Kotlin`, needsJava, () => inKotlin(chapter, robbed));
  const visit = (name, use) => t.test(`${name}, on the page`, needsBrowser, () => onPage(site.origin, use));
  await robbed.start(site.origin);
  await kotlin("beforeTheft");
  const kept = JSON.parse(await robbed.keyferry("update", "--device=a", "--json", "alice", "revoked"));
  await robbed.keyferry("update", "--device=a", "alice", "good");
  await kotlin("revocation");
  await visit("revocation", async (page) => assert.match(await press(page, "Look up"), /is “good”/));
  await robbed.keyferry("recover", "--stolen", `--head=old=${kept.tree_size}`);
  await assert.rejects(robbed.keyferry("lookup", "--device=a", "alice"), /--allow-reverted/);
  await kotlin("afterRecovery");
  await visit("afterRecovery", async (page) => {
    assert.match(await press(page, "Look up"), /is “revoked”.* A recovery may have undone a later change/);
    assert.match(await question(page, "Catch up"), /A recovery has left “alice” with “revoked”/);
    await press(page, "I have seen this");
    await page.reload();
    assert.match(await press(page, "Look up"), /is “revoked”.* A recovery may have undone a later change/);
    await question(page, "Save");
    await press(page, "Keep theirs");
    await robbed.keyferry("update", "--device=b", "alice", "my-public-key");
    assert.match(await press(page, "Look up"), /is “my-public-key”.* A recovery may have undone a later change/);
    assert.match(await press(page, "Its owner told me this value"), /^Checked/);
    assert.match(await question(page, "Catch up"), /Another device set/);
    await press(page, "I have seen this");
    assert.doesNotMatch(await press(page, "Look up"), /A recovery/);
  });
});

test("Node ends as soon as its client is closed, and not before a call has", async () => {
  const script = `
    import { readFileSync } from "node:fs";
    import { memoryStorage, open } from "keyferry";
    const hang = (_, { signal }) => new Promise(() => {
      const socket = setInterval(() => {}, 1000);
      signal.addEventListener("abort", () => clearInterval(socket));
    });
    const bundle = readFileSync(process.argv[1], "utf8");
    for (const fetch of [() => Promise.reject(new Error("offline")), hang]) {
      const phone = await open({ bundle, storage: memoryStorage(), tokens: () => "", fetch });
      const options = fetch === hang ? { signal: AbortSignal.timeout(500) } : {};
      console.log(await phone.lookup("bea", options).catch((error) => error.name));
      await phone.close();
    }
    console.log(process.getActiveResourcesInfo().filter((kind) => kind === "Timeout"));`;
  const args = ["--input-type=module", "--eval", script, join(cluster.dir, "public.json")];
  assert.equal(await run("node", args, { cwd: app }), "RefusedError\nCancelledError\n[]");
});
