// Publishes the accounts that the outbox names. It deletes a row only once the directory has dealt with it, and
// repeating one is harmless. So it may be killed at any moment, and any number of copies may run.
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

/** @typedef {{ids: string[], label: string, value_hex: string | null, revision: string, replaces: string | null}} Change */
/** @typedef {{outcome: string, replaces?: string, error?: string}} Result */

/** A request holds 16 MiB, so this suits values of up to 3 kB. */
const BATCH = 2000;
const REQUEST_LIMIT_MS = 60_000;
const REST_MS = 500;
const DONE = ["saved", "unchanged", "stale"];
/** With each of these statuses, the body has every row's outcome. */
const REPORTED = [200, 409, 422, 503];

// One statement reads `replaces` and the account, so the account is always read after the conflict that named it.
const CHANGES = `
  SELECT ids, label, encode(keys, 'hex') AS value_hex, revision, replaces
  FROM (
    SELECT label, array_agg(id) AS ids, (array_agg(replaces ORDER BY id))[1] AS replaces
    FROM (SELECT * FROM outbox WHERE error IS NULL ORDER BY id LIMIT $1) AS oldest
    GROUP BY label
  ) AS changed JOIN accounts USING (label)`;

const [url, tokenFile] = process.argv.slice(2);
if (!url || !tokenFile) {
  console.error("usage: node relay.js PUBLISHER-URL TOKEN-FILE");
  process.exit(2);
}
const endpoint = new URL("/v1/publish", url);
const token = (await readFile(tokenFile, "utf8")).trim();
const database = new pg.Pool();
database.on("error", (error) => console.error(`${error}`));

/**
 * @param {Change[]} changes
 * @returns {Promise<Result[]>}
 */
async function publish(changes) {
  const response = await fetch(endpoint, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
    body: JSON.stringify({ rows: changes }, ["rows", "label", "value_hex", "revision", "replaces"]),
    signal: AbortSignal.timeout(REQUEST_LIMIT_MS),
  });
  if (!REPORTED.includes(response.status)) {
    throw new Error(`the publisher answered ${response.status}: ${await response.text()}`);
  }
  return /** @type {{results: Result[]}} */ (await response.json()).results;
}

/**
 * @param {Change[]} changes
 * @returns {Promise<void>}
 */
async function forget(changes) {
  await database.query("DELETE FROM outbox WHERE id = ANY($1)", [changes.flatMap((change) => change.ids)]);
}

/** @returns {Promise<boolean>} whether the directory took any row */
async function relayBatch() {
  /** @type {pg.QueryResult<Change>} */
  const { rows } = await database.query(CHANGES, [BATCH]);
  await forget(rows.filter((change) => change.value_hex === null));
  const changes = rows.filter((change) => change.value_hex !== null);
  if (changes.length === 0) {
    return false;
  }
  const results = await publish(changes);
  const done = changes.filter((_, i) => DONE.includes(results[i].outcome));
  await forget(done);
  for (const [i, { outcome, replaces, error }] of results.entries()) {
    if (outcome === "conflict") {
      await database.query("UPDATE outbox SET replaces = $2 WHERE id = ANY($1)", [changes[i].ids, replaces]);
    } else if (outcome === "invalid") {
      await database.query("UPDATE outbox SET error = $2 WHERE id = ANY($1)", [changes[i].ids, error]);
    }
  }
  return done.length > 0;
}

for (;;) {
  const advanced = await relayBatch().catch((error) => console.error(`${error}`, error.cause?.message ?? ""));
  if (!advanced) {
    await sleep(REST_MS);
  }
}
