import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { chmod, mkdtemp, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import pg from "pg";

const ACCOUNTS = 3000;
const here = (path) => fileURLToPath(new URL(path, import.meta.url));
const program = here("../../bin/keyferry");
const run = async (file, args, options) => (await promisify(execFile)(file, args, options)).stdout;

let draws = 0;
const draw = (n) =>
  createHash("sha256")
    .update(`${process.env.SEED ?? 1} ${draws++}`)
    .digest()
    .readUInt32BE() % n;

async function startPostgres(undo) {
  const folder = await mkdtemp(join(tmpdir(), "outbox-db-"));
  undo(() => rm(folder, { recursive: true }));
  await chmod(folder, 0o777);
  const programs = (await run("pg_config", ["--bindir"])).trim();
  const user = process.getuid() === 0 ? { uid: 65534, gid: 65534 } : {}; // PostgreSQL refuses to run as root
  const control = (name, ...args) => run(join(programs, name), ["-D", "data", ...args], { cwd: folder, ...user });
  await control("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale");
  const start = () => control("pg_ctl", "start", "--log=log", `--options=-c listen_addresses= -k ${folder}`);
  await start();
  undo(() => control("pg_ctl", "stop"));
  Object.assign(process.env, { PGHOST: folder, PGPORT: "5432", PGUSER: "postgres", PGDATABASE: "postgres" });
  let database = new pg.Client();
  await database.connect();
  undo(() => database.end());
  await database.query(await readFile(here("schema.sql"), "utf8"));
  const sql = async (text, ...values) => (await database.query(text, values)).rows;
  sql.backUp = () => control("pg_basebackup", "-D", "backup", "--checkpoint=fast", "--no-sync");
  sql.restore = async () => {
    await database.end();
    await control("pg_ctl", "stop");
    await rm(join(folder, "data"), { recursive: true });
    await rename(join(folder, "backup"), join(folder, "data"));
    await start();
    database = new pg.Client();
    await database.connect();
  };
  return sql;
}

async function startCluster(undo) {
  const folder = await mkdtemp(join(tmpdir(), "outbox-"));
  undo(() => rm(folder, { recursive: true }));
  const dir = join(folder, "cluster");
  const keyferry = (...args) => run(program, [...args, "--dir", dir, "--json"]);
  await keyferry("up");
  undo(() => keyferry("down"));
  return { folder, dir, keyferry };
}

// Starts a publisher and a relay, and returns what kills both.
async function startRelay(dir, ...options) {
  const args = ["publisher", "--dir", join(dir, "publisher"), "--listen", "127.0.0.1:0", "--json"];
  const publisher = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  const [line] = await once(createInterface(publisher.stdout), "line");
  const { url, token_file } = JSON.parse(line);
  const relay = spawn(process.execPath, [here("relay.js"), url, token_file, ...options], { stdio: "inherit" });
  return () => {
    relay.kill("SIGKILL");
    publisher.kill("SIGKILL");
  };
}

async function drain(sql, signal) {
  while ((await sql("SELECT FROM outbox WHERE error IS NULL LIMIT 1")).length > 0) await sleep(100, null, { signal });
}

// Runs a publisher and a relay, and kills both at random moments, until the signal says to stop.
async function keepKilling(dir, signal) {
  let kills = 0;
  for (; !signal.aborted; kills++) {
    const kill = await startRelay(dir);
    await sleep(draw(kills % 5 === 4 ? 20_000 : 3000), null, { signal }).catch(() => {});
    kill();
  }
  return kills;
}

function undoer(t) {
  const steps = [];
  t.after(async () => {
    for (const step of steps) await step();
  });
  return (step) => steps.unshift(step);
}

// Starts a relay, and a publisher that calls onBatch and then gives each row the outcome with which its label begins.
async function startMockedRelay(undo, onBatch) {
  const publisher = createServer(async (request, response) => {
    const body = await text(request);
    await onBatch(body);
    const results = JSON.parse(body).rows.map(({ label, value_hex }) => ({
      outcome: value_hex.length > 2 * 65536 ? "invalid" : label.split("-")[0],
      error: "as the test says",
      revision: label.endsWith("-greatest") ? 2 ** 63 : undefined, // as JavaScript reads 2^63-1
    }));
    response.writeHead(body.length > 16 << 20 ? 413 : 200).end(JSON.stringify({ results }));
  });
  await once(publisher.listen(0, "127.0.0.1"), "listening");
  undo(() => publisher.close());
  const url = `http://127.0.0.1:${publisher.address().port}`;
  const tokenFile = join(process.env.PGHOST, "token");
  await writeFile(tokenFile, "token");
  const relay = spawn(process.execPath, [here("relay.js"), url, tokenFile], { stdio: "ignore" });
  undo(() => relay.kill("SIGKILL"));
}

test("rows that wait, are large or are behind hold up no other, and none is lost", { timeout: 60_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  const add = "INSERT INTO accounts SELECT $1::text || i, repeat('k', $3)::bytea FROM generate_series(1, $2) i";
  await sql(add, "retry-", 2500, 1);
  await sql(add, "saved-large-", 130, 65536);
  await sql(add, "saved-huge-", 1, 9 << 20);
  await sql(add, "stale-", 1, 1);
  await sql(add, "saved-", 1, 1);
  let onBatch = async () => {};
  await startMockedRelay(undo, (body) => onBatch(body));
  while ((await sql("SELECT FROM outbox WHERE error IS NULL AND label !~ '^retry'")).length > 0) {
    await sleep(100, null, { signal: t.signal });
  }
  const failed = await sql("SELECT label FROM outbox WHERE error IS NOT NULL ORDER BY label");
  assert.deepEqual(failed, [{ label: "saved-huge-1" }, { label: "stale-1" }]);
  assert.equal((await sql("SELECT FROM outbox WHERE error IS NULL")).length, 2500);
  await assert.rejects(sql("UPDATE accounts SET label = 'other' WHERE label = 'saved-1'"), /keep its row/);
  await assert.rejects(sql("DELETE FROM accounts WHERE label = 'saved-1'"), /keep its row/);

  // A whole batch of new rows arrives for each that is sent, and the rows that wait must still get their turns.
  const retried = await new Promise((resolve) => {
    const batches = [];
    onBatch = async (body) => {
      if (batches.push(body.includes('"retry-')) > 8) resolve(batches.slice(2));
      else await sql(add, `saved-${batches.length}-`, 2000, 1);
    };
  });
  assert.ok(retried.includes(true));
});

test("a row that is saved after a restore has lost it gives its account an error", { timeout: 120_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  await sql("INSERT INTO accounts VALUES ('saved-late', 'first')");
  await sql("DELETE FROM outbox"); // as another relay would, before the restore or after it
  await sql.backUp();
  await sql("UPDATE accounts SET keys = 'second'");
  let restoring;
  await new Promise((resolve) =>
    startMockedRelay(undo, () => {
      restoring ??= sql.restore();
      resolve(restoring);
      return restoring;
    }),
  );
  await sql("INSERT INTO accounts VALUES ('saved-next', 'first')");
  await drain(sql, t.signal);
  assert.deepEqual(await sql("SELECT label FROM outbox"), [{ label: "saved-late" }]);
});

test("a relay leaves no query behind a lock, and gives up on a silent database", { timeout: 60_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  await sql("BEGIN");
  await sql("LOCK outbox"); // so that the relay's query gets no answer
  const relay = spawn(process.execPath, [here("relay.js"), "http://127.0.0.1:0", here("package.json")]);
  undo(() => relay.kill("SIGKILL"));
  const errors = createInterface(relay.stderr);
  const nextError = async () => (await once(errors, "line", { signal: t.signal }))[0];
  const waiting = () => sql("SELECT pid FROM pg_locks WHERE NOT granted");
  assert.match(await nextError(), /statement timeout/);
  while ((await waiting()).length === 0) await sleep(100, null, { signal: t.signal });
  const backends = await waiting();
  assert.equal(backends.length, 1);
  process.kill(backends[0].pid, "SIGSTOP");
  undo(() => process.kill(backends[0].pid, "SIGCONT"));
  assert.match(await nextError(), /read timeout/);
});

// Starts a database and a cluster. Its relay runs until the outbox has drained.
async function startService(t) {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  const { folder, dir, keyferry } = await startCluster(undo);
  const relay = async (...options) => {
    const kill = await startRelay(dir, ...options);
    await drain(sql, t.signal).finally(kill);
  };
  const set = (label, keys) => sql("UPDATE accounts SET keys = $2 WHERE label = $1", label, keys);
  const lookUp = (label) =>
    run(program, ["lookup", "--dir", dir, "--device", "contact", label]).catch((e) => e.stdout + e.stderr);
  const failed = async () => (await sql("SELECT DISTINCT label FROM outbox ORDER BY label")).map((row) => row.label);
  return { sql, folder, keyferry, relay, set, lookUp, failed };
}

test("a restored database revives no erased or revoked keys", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts SELECT unnest('{erased,reused,revoked,changed,returned}'::text[]), 'first'");
  await relay();
  await sql("INSERT INTO accounts VALUES ('queued', 'first')");
  await sql.backUp();
  await relay();
  for (const label of ["erased", "reused", "returned", "queued"]) {
    await set(label, null);
    await keyferry("erase", label);
  }
  for (const label of ["reused", "revoked", "changed", "changed"]) await set(label, "second");
  await relay();

  await sql.restore();
  await sql("INSERT INTO outbox (label) SELECT label FROM accounts");
  for (const label of ["changed", "returned"]) await sql("SELECT reset_keys($1, 'third')", label);
  await relay();
  for (const label of ["erased", "queued"]) assert.match(await lookUp(label), /was erased/);
  for (const label of ["reused", "revoked"]) assert.match(await lookUp(label), /second/);
  for (const label of ["changed", "returned"]) assert.match(await lookUp(label), /third/);
  assert.deepEqual(await failed(), ["erased", "queued", "reused", "revoked"]);
});

test("an edit of keys that a restore has brought back is held with an error", { timeout: 300_000 }, async (t) => {
  const { sql, folder, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts SELECT unnest('{erased,kept,late,revoked}'::text[]), 'first'");
  await relay();
  await sql.backUp();
  await set("erased", null);
  await keyferry("erase", "erased");
  await set("revoked", "second");
  await relay();
  await set("late", "second");
  await writeFile(join(folder, "late"), (await sql("SELECT line FROM dump WHERE line ~ 'late'"))[0].line);

  await sql.restore();
  await sql("INSERT INTO outbox (label) VALUES ('late')");
  await relay();
  await keyferry("publish", join(folder, "late")); // as a relay does that has stalled, and is killed once it has sent
  for (const device of [", phone", ", watch"]) {
    await sql("UPDATE accounts SET keys = keys || $1", Buffer.from(device));
    await relay();
    assert.match(await lookUp("erased"), /was erased/);
    for (const label of ["late", "revoked"]) assert.match(await lookUp(label), /second/);
    assert.deepEqual(await failed(), ["erased", "late", "revoked"]);
  }
  assert.match(await lookUp("kept"), /first, phone, watch/);

  for (const label of await failed()) await sql("SELECT reset_keys($1, 'third')", label);
  await relay();
  for (const label of ["erased", "late", "revoked"]) assert.match(await lookUp(label), /third/);
  assert.deepEqual(await failed(), []);
});

for (const when of ["after", "before"]) {
  test(`an edit ${when} the check of a restore revives no keys that were erased before a move`, {
    timeout: 300_000,
  }, async (t) => {
    const { sql, keyferry, relay, set, lookUp, failed } = await startService(t);
    await sql("INSERT INTO accounts VALUES ('alice', 'first')");
    await relay();
    await sql.backUp();
    await set("alice", null);
    await keyferry("erase", "alice");
    await keyferry("update", "--device", "phone", "alice", "by a phone");
    await keyferry("migrate", "start");
    await keyferry("migrate", "wait");

    await sql.restore();
    if (when === "after") await sql("INSERT INTO outbox (label) SELECT label FROM accounts");
    await relay();
    await sql("UPDATE accounts SET keys = keys || ', watch'::bytea");
    await relay();
    assert.match(await lookUp("alice"), /by a phone/);
    assert.deepEqual(await failed(), ["alice"]);
  });
}

test("a reset revokes what a phone has written, with no operator", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('alice', 'first')");
  await relay();
  await keyferry("update", "--device", "stolen", "alice", "by a thief");
  await sql("SELECT reset_keys('alice', 'revoked')");
  await relay();
  assert.match(await lookUp("alice"), /revoked/);
  assert.deepEqual(await failed(), []);
});

test("a reset that is still open when the relay meets a conflict is published", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('alice', 'first')");
  await relay();
  await keyferry("update", "--device", "stolen", "alice", "by a thief");
  await set("alice", "edited");
  const service = new pg.Client();
  await service.connect();
  await service.query("BEGIN; SELECT reset_keys('alice', 'revoked')");
  const relayed = relay();
  // The relay has met the conflict once it waits for the reset, or has given way to it.
  const met = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' OR query = 'COMMIT'";
  while ((await sql(met)).length === 0) await sleep(10, null, { signal: t.signal });
  await service.query("COMMIT");
  await service.end();
  await relayed;
  assert.match(await lookUp("alice"), /revoked/);
  assert.deepEqual(await failed(), []);
});

for (const [outcome, change] of [
  ["saved", "SELECT reset_keys(label, 'reset') FROM accounts WHERE label ~ 'held'"],
  ["retry", "SELECT reset_keys(label, 'reset') FROM accounts WHERE label ~ 'held'"],
  ["stale", "UPDATE accounts SET keys = 'edited' WHERE label ~ 'held'"],
  ["conflict", "UPDATE accounts SET keys = 'edited' WHERE label ~ 'held'"],
]) {
  test(`an open transaction over a batch of ${outcome} rows holds up no other`, { timeout: 60_000 }, async (t) => {
    const undo = undoer(t);
    const sql = await startPostgres(undo);
    await sql("INSERT INTO accounts SELECT $1::text || i, 'keys' FROM generate_series(1, 2100) i", `${outcome}-held-`);
    await sql("INSERT INTO accounts VALUES ('saved-later', 'keys')");
    const service = new pg.Client();
    await service.connect();
    undo(() => service.end());
    await service.query(`BEGIN; ${change}`);
    await startMockedRelay(undo, () => {});
    while ((await sql("SELECT FROM outbox WHERE label = 'saved-later'")).length > 0) {
      assert.deepEqual(await sql("SELECT query FROM pg_stat_activity WHERE wait_event = 'transactionid'"), []);
      await sleep(100, null, { signal: t.signal });
    }
    assert.equal((await sql("SELECT FROM outbox WHERE error IS NULL")).length, 2100);
    await service.query("ROLLBACK");
    if (outcome === "retry") return;
    await drain(sql, t.signal);
    assert.equal((await sql("SELECT FROM outbox")).length, outcome === "saved" ? 0 : 2100);
  });
}

test("a refusal of the keys that a reset has replaced leaves no error", { timeout: 60_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  await sql("INSERT INTO accounts VALUES ('saved-1', repeat('k', 70000)::bytea)");
  await startMockedRelay(undo, (body) => body.length > 70000 && sql("SELECT reset_keys('saved-1', 'short')"));
  await drain(sql, t.signal);
  assert.deepEqual(await sql("SELECT error FROM outbox"), []);
});

test("a conflict with the greatest revision holds up no other row", { timeout: 20_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  await sql("INSERT INTO accounts VALUES ('conflict-greatest', 'keys'), ('conflict-2', 'keys')");
  await startMockedRelay(undo, () => {});
  await drain(sql, t.signal);
  assert.equal((await sql("SELECT FROM outbox WHERE error ~ 'cannot tell'")).length, 2);
});

test("a reset is held if its conflict has no time, as from release 0.7.0", { timeout: 20_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  await sql("INSERT INTO accounts VALUES ('conflict-1', 'keys')");
  await sql("SELECT reset_keys('conflict-1', 'new keys')");
  await startMockedRelay(undo, () => {});
  await drain(sql, t.signal);
  assert.ok((await sql("SELECT FROM outbox WHERE error ~ 'cannot tell'")).length > 0);
});

test("neither an edit, a sign-up nor a repeated reset undoes a phone's revocation", { timeout: 300_000 }, async (t) => {
  const { sql, folder, keyferry, relay, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('edited', 'first')");
  await relay();
  await sql("SELECT reset_keys('repeated', 'first')");
  await writeFile(join(folder, "sent"), (await sql("SELECT line FROM dump WHERE line ~ 'repeated'"))[0].line);
  await keyferry("publish", join(folder, "sent")); // as a relay does that is killed once it has sent
  const labels = ["edited", "inserted", "repeated"];
  for (const label of labels) await keyferry("update", "--device", "phone", label, "revoked by a phone");
  await sql("UPDATE accounts SET keys = keys || ', watch'::bytea");
  await sql("INSERT INTO accounts VALUES ('inserted', 'first')");
  await relay();
  for (const label of labels) assert.match(await lookUp(label), /revoked by a phone/);
  assert.deepEqual(await failed(), labels);

  for (const label of labels) await sql("SELECT reset_keys($1, 'second')", label);
  await relay();
  for (const label of labels) assert.match(await lookUp(label), /second/);
  assert.deepEqual(await failed(), []);
});

test("a sign-up undoes nothing that a phone has written since an erasure", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts SELECT unnest('{unwritten,written}'::text[]), 'first'");
  await relay();
  for (const label of ["unwritten", "written"]) {
    await set(label, null);
    await keyferry("erase", label);
    await set(label, "second");
  }
  await keyferry("update", "--device", "phone", "written", "revoked by a phone");
  await relay();
  assert.match(await lookUp("unwritten"), /second/);
  assert.match(await lookUp("written"), /revoked by a phone/);
  assert.deepEqual(await failed(), ["written"]);

  await sql("SELECT reset_keys('written', 'third')");
  await relay();
  assert.match(await lookUp("written"), /third/);
  assert.deepEqual(await failed(), []);
});

test("an edit undoes no phone's revocation that a backup has kept", { timeout: 300_000 }, async (t) => {
  const { sql, folder, keyferry, relay, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('alice', 'first'), ('bob', 'first')");
  await relay();
  await keyferry("update", "--device", "phone", "alice", "revoked by a phone");
  const backup = join(folder, "backup");
  const [{ tree_size, root }] = JSON.parse(await keyferry("backup", "--to", backup)).logs;
  await keyferry("down");
  await keyferry("recover", "--backup", backup, "--without-witnesses", "--head", `old=${tree_size}:${root}`);
  await sql("UPDATE accounts SET keys = keys || ', watch'::bytea");
  await relay("--phones-never-write"); // though one has
  assert.match(await lookUp("alice"), /revoked by a phone/);
  assert.match(await lookUp("bob"), /watch/);
  assert.deepEqual(await failed(), ["alice"]);

  await sql("SELECT reset_keys('alice', 'second')");
  await relay();
  assert.match(await lookUp("alice"), /second/);
  assert.deepEqual(await failed(), []);
});

async function recoverWithNoTrace(folder, keyferry, backup, head) {
  await keyferry("down");
  for (const node of await readdir(join(folder, "cluster"))) {
    if (node.startsWith("old-")) await rm(join(folder, "cluster", node, "data"), { recursive: true, force: true });
  }
  await keyferry("recover", "--backup", backup, "--without-witnesses", "--head", head);
}

test("no row undoes a phone's revocation that a recovery has lost with no trace", { timeout: 300_000 }, async (t) => {
  const { sql, folder, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('alice', 'first')");
  await relay();
  const backup = join(folder, "backup");
  const [{ tree_size, root }] = JSON.parse(await keyferry("backup", "--to", backup)).logs;
  await set("alice", "stolen");
  await sql("INSERT INTO accounts VALUES ('bob', 'stolen')");
  await relay();
  for (const label of ["alice", "bob"]) await keyferry("update", "--device", label, label, "revoked by a phone");
  await recoverWithNoTrace(folder, keyferry, backup, `old=${tree_size}:${root}`);
  await sql(await recoveryStep());
  await sql("SELECT reset_keys('carol', 'signed up')");
  await relay();
  for (const label of ["alice", "bob"]) assert.doesNotMatch(await lookUp(label), /stolen/);
  assert.match(await lookUp("carol"), /signed up/);
  assert.deepEqual(await failed(), ["alice", "bob"]);

  await sql("SELECT reset_keys(label, 'confirmed') FROM accounts");
  await relay();
  assert.deepEqual(await failed(), []);
});

test("a reset or sign-up that is still queued is held after a recovery", { timeout: 300_000 }, async (t) => {
  const { sql, folder, keyferry, relay, set, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts VALUES ('erased', 'first'), ('reset', 'first')");
  await relay();
  await set("erased", null);
  await keyferry("erase", "erased");
  await relay();
  const backup = join(folder, "backup");
  const [{ tree_size, root }] = JSON.parse(await keyferry("backup", "--to", backup)).logs;
  await set("erased", "stolen");
  for (const label of ["new", "reset"]) await sql("SELECT reset_keys($1, 'stolen')", label);
  const lines = (await sql("TABLE dump")).map(({ line }) => ({ ...JSON.parse(line), replaces: "old:1" }));
  await writeFile(join(folder, "sent"), lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  await keyferry("publish", join(folder, "sent")); // as a relay does that is killed once it has sent
  const labels = ["erased", "new", "reset"];
  for (const label of labels) await keyferry("update", "--device", label, label, "revoked by a phone");
  await recoverWithNoTrace(folder, keyferry, backup, `old=${tree_size}:${root}`);
  await relay();
  for (const label of labels) assert.doesNotMatch(await lookUp(label), /stolen/);
  assert.deepEqual(await failed(), labels);

  await sql("SELECT reset_keys(label, 'confirmed') FROM accounts");
  await relay();
  for (const label of labels) assert.match(await lookUp(label), /confirmed/);
});

test("a bulk change reads no row of the outbox twice, though that was empty", { timeout: 60_000 }, async (t) => {
  const sql = await startPostgres(undoer(t));
  await sql("INSERT INTO accounts SELECT i, 'first' FROM generate_series(1, 2000) i");
  await sql("DELETE FROM outbox");
  await sql("VACUUM ANALYZE");
  await sql("BEGIN");
  const scanned = async () => (await sql("SELECT pg_stat_get_xact_tuples_returned('outbox'::regclass)::int AS n"))[0].n;
  const before = await scanned();
  await sql("UPDATE accounts SET keys = keys");
  assert.ok((await scanned()) - before <= 2000);
});

async function recoveryStep() {
  return (await readFile(here("README.md"), "utf8")).match(/If only the directory.*?```sql([^`]*)/s)[1];
}

test("the README's step holds a name that the directory has as erased", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, lookUp, failed } = await startService(t);
  await sql("SELECT reset_keys('alice', 'stolen')");
  await relay();
  await keyferry("erase", "alice"); // as after a recovery that has lost this sign-up, and a phone's revocation
  await sql(await recoveryStep());
  await relay();
  assert.match(await lookUp("alice"), /was erased/);
  assert.deepEqual(await failed(), ["alice"]);

  await sql("SELECT reset_keys('alice', 'confirmed')");
  await relay();
  assert.match(await lookUp("alice"), /confirmed/);
});

test("the README's step after a recovery publishes every account that is not held", { timeout: 300_000 }, async (t) => {
  const { sql, keyferry, relay, lookUp, failed } = await startService(t);
  await sql("INSERT INTO accounts SELECT unnest('{held,returned}'::text[]), 'first'");
  await relay();
  // A recovery leaves a label erased if its name was registered again after the backup.
  for (const label of ["held", "returned"]) await keyferry("erase", label);
  await sql("INSERT INTO outbox (label) VALUES ('held')");
  await relay();

  await sql(await recoveryStep());
  await relay("--phones-never-write");
  assert.match(await lookUp("returned"), /first/);
  assert.match(await lookUp("held"), /was erased/);
  assert.deepEqual(await failed(), ["held"]);
});

test("the outbox reaches the directory through a move, however it is killed", { timeout: 900_000 }, async (t) => {
  const undo = undoer(t);
  const sql = await startPostgres(undo);
  const { folder, dir, keyferry } = await startCluster(undo);

  const diff = async () => {
    await writeFile(join(folder, "dump"), (await sql("TABLE dump")).map((row) => `${row.line}\n`).join(""));
    const { same, different, absent } = JSON.parse(await keyferry("diff", join(folder, "dump")).catch((e) => e.stdout));
    return { same, different, absent };
  };
  const drained = () => drain(sql, t.signal);
  const save = (label, keys) =>
    sql("INSERT INTO accounts VALUES ($1, $2) ON CONFLICT (label) DO UPDATE SET keys = $2", label, Buffer.from(keys));

  await sql(`INSERT INTO accounts SELECT 'user-' || i, 'first' FROM generate_series(1, $1) i`, ACCOUNTS);
  assert.deepEqual(await diff(), { same: 0, different: 0, absent: ACCOUNTS });
  await keyferry("update", "--device", "phone", "user-1", "written by a phone"); // so its first row is a conflict
  await sql("SELECT reset_keys('user-1', 'first')");

  const stop = new AbortController();
  const killers = Promise.all([keepKilling(dir, stop.signal), keepKilling(dir, stop.signal)]);
  undo(() => stop.abort() ?? killers);
  await drained();

  let moving = true;
  const changes = (async () => {
    // A few accounts change often and go back to earlier keys. Some changes are sign-ups.
    for (; moving; await sleep(5)) await save(`user-${draw(1 + draw(ACCOUNTS * 1.5))}`, `keys ${draw(3)}`);
  })();
  try {
    await keyferry("migrate", "start", "--rate", "100");
    await keyferry("migrate", "wait");
    await keyferry("migrate", "seal");
  } finally {
    moving = false;
    await changes;
  }
  await save("x".repeat(300), "under too long a label");
  await save('zoë "\\', "after the seal");
  await drained();
  assert.equal((await sql("SELECT error FROM outbox")).length, 1);
  await sql("UPDATE accounts SET keys = NULL WHERE length(label) = 300");

  stop.abort();
  const kills = await killers;
  const [{ count }] = await sql("SELECT count(keys)::int FROM accounts");
  t.diagnostic(`There were ${count} accounts, and the two relays were killed ${kills.join(" and ")} times`);
  assert.ok(Math.min(...kills) > 1);
  assert.deepEqual(await diff(), { same: count, different: 0, absent: 0 });
});
