// Publishes the accounts that the outbox names. It deletes a row only once the directory has dealt with it, and
// repeating one is harmless. So it may be killed at any moment, and any number of copies may run.
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";

/** @typedef {{label: string, value_hex: string | null, revision?: string, replaces?: string | null}} Row */
/** @typedef {Row & {ids: string[], edits: [base: number, made: number][] | null}} Change */
/** @typedef {{log?: string, version?: number, revision?: number}} Place */
/** @typedef {Place & {outcome: string, replaces?: string, overrule?: string, reason?: string, intact_since?: string, error?: string}} Result */

const BATCH_ROWS = 2000;
/** A request holds 16 MiB, and hex doubles each value. */
const BATCH_BYTES = 4 << 20;
const REQUEST_LIMIT_MS = 60_000;
const DATABASE_LIMIT_MS = 20_000;
const REST_MS = 500;
/** With each of these statuses, the body has every row's outcome. */
const REPORTED = [200, 409, 422, 503];

// One statement reads `replaces` and the account, so the account is always read after the conflict that named it.
// A row that has to wait queues again. A label or a value that is too long is cut just past its limit, so that the
// publisher refuses that row and not the whole request.
/** @type {(queue: string) => string} */
const changesIn = (queue) => `
  SELECT ids, left(label, 256) AS label, encode(substr(keys, 1, 65537), 'hex') AS value_hex, revision, replaces,
    (SELECT json_agg(ARRAY[base, made]) FROM outbox WHERE label = sized.label AND base IS NOT NULL) AS edits
  FROM (
    SELECT *, sum(length(keys)) OVER (ORDER BY due ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS ahead
    FROM (
      SELECT label, array_agg(id) AS ids, (array_agg(replaces ORDER BY added))[1] AS replaces, min(due) AS due
      FROM (${queue}) AS first
      GROUP BY label
    ) AS changed JOIN accounts USING (label)
  ) AS sized
  WHERE coalesce(ahead, 0) < $2`;
const OLDEST = "FROM outbox WHERE error IS NULL ORDER BY due LIMIT $1";
const CHANGES = changesIn(`SELECT * ${OLDEST}`);
// Locking a row gives its newest form, so the columns are read apart from that, as of the same moment as the account.
const UNLOCKED_CHANGES = changesIn(
  `SELECT * FROM outbox WHERE id = ANY(ARRAY(SELECT id ${OLDEST} FOR SHARE SKIP LOCKED))`,
);

// reset_keys ends an account's errors, and cannot end one that is written after it from an earlier snapshot.
// So each statement below that writes an error holds the account's lock first, as any change to the account does.
// None waits for a row's lock, which an open transaction of the service's may hold for long. Such a row comes again.

// A stale row is done only if its account has changed since it was read, since that change has a row of its own.
const BEHIND = `
  UPDATE outbox SET error = concat('the directory has a revision that this database never made: ', stale.overrule)
  FROM (
    SELECT ids, overrule FROM json_to_recordset($2) AS stale (ids uuid[], label text, revision bigint, overrule text)
    JOIN accounts USING (label) WHERE accounts.revision <= stale.revision
  ) AS stale
  WHERE id = ANY(stale.ids) AND id = ANY($1)`;

// Keys that come from before a restore may be the very ones that were erased, so only later keys resolve a conflict.
// An erased account has no keys to edit, unless a restore has brought them back. A phone's write may be a revocation that this
// database never saw, so only a reset replaces it, unless that reset has been published already. A recovery can lose such a write
// with no trace, so its conflicts are treated alike, unless no phone can write. So is an erased label that the step after a
// recovery publishes again, since the name's later sign-up may have been lost together with such a write.
// A recovery can also lose the sign that a row has been published already, so only a row from after it counts as new.
// Release 0.7.0 does not say when that was, so no row counts as new while it answers.
// An account that has an error waits for the operator whatever the reason.
// JavaScript rounds the directory's greatest revisions to a number that is past the range of bigint.
const RESOLVE = `
  UPDATE outbox SET replaces = CASE WHEN sure THEN $2 END, error = CASE WHEN NOT sure THEN $3 END
  FROM (
    SELECT count(*) > 0 AS sure FROM fresh JOIN outbox USING (id, label)
    WHERE label = $4 AND started = pg_postmaster_start_time()
      AND CASE WHEN $5 = 'recovered' AND $7 THEN true
        WHEN $5 = 'erased' AND $7 THEN base IS NULL OR base = made
        WHEN (added > $8) IS NOT TRUE THEN false
        WHEN $5 = 'erased' THEN base IS NULL
        ELSE resets AND made > $6::numeric END
      AND NOT EXISTS (SELECT FROM outbox WHERE label = $4 AND error IS NOT NULL)
  ) AS keys
  WHERE id = ANY($1)`;

// A row that was read before a restore can be saved after another relay has found its label to match the restored account.
// This returns the lost changes whose accounts are locked.
const LOST = `
  WITH lost AS (
    SELECT label, sent.revision FROM json_to_recordset($1) AS sent (label text, revision bigint) JOIN accounts USING (label)
    WHERE accounts.revision < sent.revision
  ), noted AS (
    INSERT INTO outbox (label, error)
    SELECT label, 'this database has lost a change that was sent to the directory'
    FROM lost JOIN accounts USING (label) WHERE accounts.revision < lost.revision FOR SHARE OF accounts SKIP LOCKED
    RETURNING label
  ) SELECT * FROM lost WHERE label NOT IN (TABLE noted)`;

// A reset that has come since the account was read has ended this error in advance.
const REFUSE = `
  UPDATE outbox SET error = $2
  WHERE id = ANY($1) AND NOT EXISTS (SELECT FROM outbox WHERE label = $3 AND resets AND made > $4)`;

const LOCK = `
  SELECT id FROM outbox JOIN accounts USING (label) WHERE id = ANY($1)
  FOR SHARE OF accounts SKIP LOCKED FOR UPDATE OF outbox SKIP LOCKED`;

const UNLOCKED = "id = ANY(ARRAY(SELECT id FROM outbox WHERE id = ANY($1) FOR UPDATE SKIP LOCKED))";
const FORGET = `DELETE FROM outbox WHERE ${UNLOCKED} AND error IS NULL`;
const REQUEUE = `UPDATE outbox SET attempts = attempts + 1, due = clock_timestamp() WHERE ${UNLOCKED}`;

const [url, tokenFile, option] = process.argv.slice(2);
const onlyWriter = option === "--phones-never-write";
if (!url || !tokenFile || (option && !onlyWriter)) {
  console.error("usage: node relay.js PUBLISHER-URL TOKEN-FILE [--phones-never-write]");
  process.exit(2);
}
const api = new URL("/v1/", url);
const token = (await readFile(tokenFile, "utf8")).trim();
const database = new pg.Pool({
  connectionTimeoutMillis: DATABASE_LIMIT_MS,
  query_timeout: DATABASE_LIMIT_MS,
  // The server must give up first. A backend that waits for a lock outlives its client, and keeps its connection's slot.
  statement_timeout: DATABASE_LIMIT_MS - 2000,
});
/** @type {(error: Error) => void} */
const logError = (error) => console.error(`${error}`);
database.on("error", logError);

/**
 * @param {"publish" | "compare"} operation
 * @param {Row[]} rows
 * @returns {Promise<Result[]>}
 */
async function post(operation, rows) {
  if (rows.length === 0) {
    return [];
  }
  const response = await fetch(new URL(operation, api), {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
    body: JSON.stringify({ rows }, ["rows", "label", "value_hex", "revision", "replaces"]),
    signal: AbortSignal.timeout(REQUEST_LIMIT_MS),
  });
  if (!REPORTED.includes(response.status)) {
    throw new Error(`the publisher answered ${response.status}: ${await response.text()}`);
  }
  return /** @type {{results: Result[]}} */ (await response.json()).results;
}

/** @type {(rows: Row[]) => Promise<Result[]>} */
const inspect = (rows) =>
  post(
    "compare",
    rows.map(({ label }) => ({ label, value_hex: "" })),
  );

/**
 * Gives another reason to each `erased` conflict whose label has a value, since a phone may have written that.
 * @param {Map<Change, Result>} results
 * @returns {Promise<void>}
 */
async function findRewritten(results) {
  const erased = [...results].filter(([, { outcome, reason }]) => outcome === "conflict" && reason === "erased");
  for (const [i, found] of (await inspect(erased.map(([change]) => change))).entries()) {
    const [change, conflict] = erased[i];
    if (found.outcome === "retry" || found.log !== conflict.log || found.version !== conflict.version) {
      results.set(change, { outcome: "retry", error: found.error ?? "the label has changed since its conflict" });
    } else if (found.outcome !== "absent") {
      conflict.reason = "erased and then written";
    }
  }
}

/**
 * Publishes each change, unless it was made from keys that a restore has brought back. The label then has a revision
 * between an edit's base and its own, which the database has lost. That edit's row stays, and so holds later ones back too.
 * @param {Change[]} changes
 * @returns {Promise<Map<Change, Result>>}
 */
async function publish(changes) {
  /** @type {Map<Change, Result>} */
  const results = new Map();
  const edited = changes.filter((change) => change.edits !== null);
  for (const [i, found] of (await inspect(edited)).entries()) {
    const { outcome, revision = -1 } = found;
    if (outcome === "retry") {
      results.set(edited[i], found);
    } else if (edited[i].edits?.some(([base, made]) => base < revision && revision < made)) {
      const error = `the keys were edited without the directory's revision ${revision}, which this database lacks`;
      results.set(edited[i], { outcome: "invalid", error });
    }
  }
  const sound = changes.filter((change) => !results.has(change));
  for (const [i, result] of (await post("publish", sound)).entries()) {
    results.set(sound[i], result);
  }
  await findRewritten(results);
  return results;
}

/** @type {(changes: Change[]) => string[]} */
const idsOf = (changes) => changes.flatMap((change) => change.ids);

/** Whether the last batch left rows in their places. They may be locked, and fill a batch, so the next one passes over locked rows. */
let blocked = false;

/**
 * Takes rows from their places in the queue, unless they are locked.
 * @param {string} statement FORGET or REQUEUE
 * @param {string[]} ids
 * @returns {Promise<boolean>} whether it took any
 */
async function take(statement, ids) {
  const { rowCount } = await database.query(statement, [ids]);
  blocked ||= rowCount !== ids.length;
  return rowCount !== 0;
}

/**
 * Runs a statement that sees every change to some rows' accounts, with those rows' ids as its first value.
 * It leaves out the rows of an account that is being changed, and they queue again.
 * @param {string[]} ids
 * @param {string} statement
 * @param {unknown[]} values
 * @returns {Promise<string[]>} the ids that it did not leave out
 */
async function withAccountsLocked(ids, statement, values) {
  if (ids.length === 0) {
    return [];
  }
  const left = new Set(ids);
  const connection = await database.connect();
  let failed = true;
  connection.on("error", logError); // the pool listens only while a connection is idle
  try {
    await connection.query("BEGIN");
    const locked = (await connection.query(LOCK, [ids])).rows.map((row) => row.id);
    await connection.query(statement, [locked, ...values]);
    for (const id of locked) {
      left.delete(id);
    }
    await connection.query("COMMIT");
    failed = false;
  } finally {
    connection.off("error", logError).release(failed); // which closes it after a failure
  }
  if (left.size > 0) {
    await take(REQUEUE, [...left]);
  }
  return ids.filter((id) => !left.has(id));
}

/** @type {Row[]} the last batch, until the database has been checked to have its changes still */
let sent = [];

/** @returns {Promise<boolean>} whether any row is done */
async function relayBatch() {
  sent = (await database.query(LOST, [JSON.stringify(sent, ["label", "revision"])])).rows;
  /** @type {pg.QueryResult<Change>} */
  const { rows } = await database.query(blocked ? UNLOCKED_CHANGES : CHANGES, [BATCH_ROWS, BATCH_BYTES]);
  blocked = false;
  await take(FORGET, idsOf(rows.filter((change) => change.value_hex === null)));
  const changes = rows.filter((change) => change.value_hex !== null);
  if (changes.length === 0) {
    return false;
  }
  sent.push(...changes);
  const results = [...(await publish(changes))].map(([change, result]) => {
    const { outcome, replaces = null, overrule, reason, intact_since = null, error, revision: published = -1 } = result;
    return { ...change, outcome, replaces, overrule, reason, intact_since, error, published };
  });
  /** @type {(...outcomes: string[]) => typeof results} */
  const having = (...outcomes) => results.filter((result) => outcomes.includes(result.outcome));

  const stale = JSON.stringify(having("stale"), ["ids", "label", "revision", "overrule"]);
  const judged = await withAccountsLocked(idsOf(having("stale")), BEHIND, [stale]);
  const advanced = await take(FORGET, [...idsOf(having("saved", "unchanged")), ...judged]);
  for (const { ids, label, replaces, reason, published, intact_since } of having("conflict")) {
    const doubt = `the label was ${reason}, and the relay cannot tell if these keys are newer: check them, then call reset_keys`;
    await withAccountsLocked(ids, RESOLVE, [replaces, doubt, label, reason, published, onlyWriter, intact_since]);
  }
  for (const { ids, label, revision, error } of having("invalid")) {
    await withAccountsLocked(ids, REFUSE, [error, label, revision]);
  }
  const waiting = having("retry");
  if (waiting.length > 0) {
    console.error(`${waiting.length} accounts have to wait: ${waiting[0].error}`);
    await take(REQUEUE, idsOf(waiting));
  }
  return advanced;
}

for (;;) {
  const advanced = await relayBatch().catch((error) => console.error(`${error}`, error.cause?.message ?? ""));
  if (!advanced) {
    await sleep(REST_MS);
  }
}
