// One user's devices, before a move, after it, and after the old log's retirement. The same chapters run
// in Node and in Chromium, each in a fresh process or page, so all that lasts between them is the storage.
import * as keyferry from "keyferry";
import { take } from "./steps.js";

const text = (bytes) => new TextDecoder().decode(bytes);
const contacts = Array.from({ length: 120 }, (_, i) => `contact-${i}`);

function expect(got, want) {
  const [a, b] = [JSON.stringify(got), JSON.stringify(want)];
  if (a !== b) throw new Error(`got ${a}, want ${b}`);
}

async function failure(type, promise) {
  const error = await promise.then(
    () => "a success",
    (error) => error,
  );
  if (!(error instanceof type)) throw new Error(`got ${error}, want ${type.name}`);
  return error;
}

/** Saves a value over the current one. */
async function save(device, label, value) {
  return device.replace(await device.own(label), value);
}

async function expectContacts(phone, log) {
  const results = await phone.sync(contacts);
  const got = results.map(({ answer, error }) => error?.message ?? [text(answer.value), answer.head.log]);
  const want = contacts.map((_, i) => [`key-${i}`, log]);
  expect(got, want);
}

const chapters = {
  async beforeMove({ user, device }) {
    const [phone, tablet, sleeper] = [await device("phone"), await device("tablet"), await device("sleeper")];
    expect((await phone.lookup(user)).found, false);
    const first = await save(phone, user, "one");
    expect([first.version, first.head.log, first.head.root.length], [0, 0, 64]);
    await tablet.replace(await tablet.own(user), "two");
    const { winner } = await failure(keyferry.ConflictError, phone.replace(first, "lost"));
    expect(text(winner.value), "two");
    await sleeper.own(user);
    expect(text((await sleeper.lookupVersion(0, user, 0)).value), "one");
    await expectContacts(phone, 0);
    await phone.compare(await tablet.testify());
  },

  // Turns are counted and not timed, and a slow machine only gets more of them.
  async yields({ open }) {
    let [turns, fetching] = [0, 0];
    const buffered = async (url, init) => {
      fetching++;
      try {
        const response = await fetch(url, init);
        return new Response(await response.arrayBuffer(), response);
      } finally {
        fetching--;
      }
    };
    const phone = await open({ fetch: buffered });
    await phone.lookup(contacts[0]); // so that the token is at hand
    const group = Array.from({ length: 500 }, (_, i) => `contact-${i}`);
    let beside;
    const timer = setInterval(() => {
      if (fetching === 0 && ++turns === 10) beside = phone.lookup(contacts[1]);
    }, 1);
    const results = await phone.sync(group).finally(() => clearInterval(timer));
    if (!beside) throw new Error(`the event loop had ${turns} turns while 500 answers were verified`);
    expect(text((await beside).value), "key-1");
    expect(
      results.map(({ answer, error }) => error?.message ?? answer.found),
      group.map((_, i) => i < contacts.length),
    );
  },

  async bursts({ open }) {
    const phone = await open();
    const answers = await Promise.all(Array.from({ length: 1000 }, (_, i) => phone.lookup(`contact-${i}`)));
    expect(answers.filter(({ found }) => found).length, contacts.length);
  },

  async archives({ open }) {
    const modes = new Set();
    const offline = async (_, { method, cache }) => {
      if (method === "GET") modes.add(cache);
      throw new TypeError("offline");
    };
    await failure(keyferry.RefusedError, (await open({ fetch: offline })).lookup(contacts[0]));
    expect([...modes], ["no-cache"]);
  },

  async restarts({ user, open }) {
    const [label, storage] = [`${user}-3`, keyferry.memoryStorage()];
    const first = await save(await open({ storage }), label, "mine"); // and the page dies
    await save(await open(), label, "theirs");
    const busy = await open({ storage });
    await failure(keyferry.ConflictError, save(busy, label, "mine"));
    await busy.acknowledge(await busy.monitor()); // neither this nor close says that the app has had the conflict
    await busy.close();
    const tidy = await open({ storage });
    await failure(keyferry.ConflictError, tidy.replace(first, "another"));
    const { winner } = await failure(keyferry.ConflictError, save(tidy, label, "mine"));
    await tidy.acknowledge(winner);
    expect((await save(await open({ storage }), label, "mine")).version, 2);
    const repeating = await open({ storage });
    const saved = await repeating.replace(winner, "mine");
    expect(saved.version, 2);
    await repeating.acknowledge(saved);
    expect((await save(await open({ storage }), label, "mine")).version, 3);
  },

  async overlaps({ user, open, tokens }) {
    const label = `${user}-4`;
    const tablet = await open();
    let held;
    const phone = await open({ tokens: (asked) => Promise.resolve(held?.()).then(() => tokens(asked)) });
    await phone.own(label);
    await save(tablet, label, "first");
    const waiting = new Promise((began) => {
      held = () => new Promise(began);
    });
    const slow = phone.monitor();
    const release = await waiting;
    held = undefined;
    const quick = await phone.monitor();
    await save(tablet, label, "second");
    release();
    const longer = await slow;
    expect([quick.changes.length, longer.changes.length], [1, 2]);
    for (const report of [quick, longer]) await phone.acknowledge(report);
    expect((await phone.monitor()).changes, []);
  },

  async expects({ user, open }) {
    const [label, storage, service] = [`${user}-5`, keyferry.memoryStorage(), await open()];
    const [first, inAnHour] = [await open({ storage }), Date.now() + 3_600_000];
    await failure(keyferry.RejectedError, first.expect(label, "one", inAnHour));
    await first.ownNew(label);
    await failure(TypeError, first.expect(label, "one", new Date(inAnHour)));
    await failure(keyferry.RejectedError, first.expect(label, "one", 3_600_000));
    for (const value of ["one", "two"]) await first.expect(label, value, inAnHour);
    await first.unexpect(label, "two");
    for (const value of ["one", "two"]) await save(service, label, value);

    const phone = await open({ storage });
    const deadline = Date.now() + 3000;
    await phone.expect(label, "three", deadline);
    while ((await save(phone, `${user}-6`, `${Date.now()}`)).head.timestampMs <= deadline);
    const { lie, report } = await failure(keyferry.MisbehaviorError, phone.monitor());
    const news = report.changes.map((change) => change.lie || text(change.value));
    expect([lie, news], ["an expected value that was not written in time", ["two", lie]]);
    await phone.acknowledge(report);
    expect((await phone.monitor()).changes, []);
  },

  async mistakes({ user, device, open, bundle }) {
    const phone = await open();
    expect((await failure(keyferry.RejectedError, save(phone, user, new Uint8Array(65537)))).code, "too-large");
    const [good, long] = await phone.sync(["contact-0", "x".repeat(256)]);
    expect([text(good.answer.value), long.error.name], ["key-0", "RejectedError"]);
    for (const label of [7, null, "\ud800", [1], new Uint16Array(1)]) await failure(TypeError, phone.lookup(label));
    await failure(TypeError, phone.acknowledge({}));
    await failure(TypeError, phone.monitor({ onProgress: "bar" }));
    await failure(TypeError, phone.replace({ ...good.answer, head: {} }, "value"));
    const odd = { ...good.answer, found: 1n, head: { ...good.answer.head, sealed: 0n } };
    await failure(keyferry.ConflictError, phone.replace({ ...odd, label: user }, "value"));
    await failure(
      keyferry.RejectedError,
      phone.replace({ ...good.answer, label: user, version: 2 ** 32 + 1 }, "value"),
    );
    const pin = { log: "00".repeat(32), size: 1, root: "00".repeat(32) };
    for (const pins of [pin, { old: pin }, Promise.resolve([pin]), ""]) await failure(TypeError, open({ pins }));
    await failure(keyferry.StateError, open({ storage: { load: async () => ({ rows: [] }), save: async () => {} } }));
    await failure(keyferry.RejectedError, open({ bundle: "{}" }));
    await failure(keyferry.RejectedError, open({ pins: [{ log: "00", size: 1, root: "00" }] }));
    await failure(keyferry.StateError, device("phone", { bundle: { ...bundle, logs: [bundle.logs[1]] } }));
    const stranger = await open({ tokens: () => "not a token" });
    expect((await failure(keyferry.RejectedError, stranger.lookup(user))).code, "unauthenticated");

    const unread = open({ storage: { load: () => Promise.reject(new Error("busy")), save: async () => {} } });
    expect((await failure(keyferry.StateError, unread)).code, "not-loaded");

    const full = new Error("the disk is full");
    const forgetful = await open({ storage: { load: async () => [], save: () => Promise.reject(full) } });
    for (const call of [() => forgetful.lookup(user), () => forgetful.own(user), () => forgetful.monitor()]) {
      const { code, cause } = await failure(keyferry.StateError, call());
      expect([code, cause === full], ["not-saved", true]);
    }

    const stuck = await open({ fetch: () => new Promise(() => {}) });
    await failure(keyferry.PausedError, stuck.monitor({ timeMs: 20 }));
    await failure(keyferry.CancelledError, stuck.lookup(user, { signal: AbortSignal.timeout(20) }));
    await failure(keyferry.CancelledError, stuck.ownNew(user, { signal: AbortSignal.abort() }));
    await Promise.all([failure(keyferry.CancelledError, stuck.monitor()), stuck.close()]);
    await failure(keyferry.CancelledError, stuck.logs());
  },

  async reusedOptions({ user, bundle, tokens }) {
    const [first, second] = [keyferry.memoryStorage(), keyferry.memoryStorage()];
    const options = { bundle, tokens, storage: first };
    const opening = keyferry.open(options);
    Object.assign(options, { storage: second, tokens: () => "not a token", fetch: () => Promise.reject(new Error()) });
    const phone = await opening;
    await phone.own(user).finally(() => phone.close());
    expect([[...(await first.load())].length > 0, [...(await second.load())].length], [true, 0]);
  },

  async badNetworks({ user, open }) {
    const offline = await open({ fetch: () => Promise.reject(new TypeError("offline")) });
    const refused = failure(keyferry.RefusedError, offline.lookup(user));

    // This network changes the value in each answer, and leaves the signed heads alone.
    const forge = async (url, init) => {
      const response = await fetch(url, init);
      const body = new Uint8Array(await response.arrayBuffer());
      const at = body.findIndex((_, i) => text(body.subarray(i, i + 6)) === "key-17");
      if (at >= 0) body[at] ^= 1;
      return new Response(body, response);
    };
    const { lie } = await failure(keyferry.MisbehaviorError, (await open({ fetch: forge })).lookup("contact-17"));
    expect([lie, (await refused).retryAfterMs > 0], ["an answer that does not verify", true]);

    // This one delivers an update, and the app gives up before the reply.
    const controller = new AbortController();
    const abandon = async (url, init) => {
      const response = await fetch(url, init);
      if (url.endsWith("/update")) controller.abort();
      return response;
    };
    const phone = await open({ fetch: abandon });
    const absent = await phone.own(`${user}-2`);
    await failure(keyferry.OutcomeUnknownError, phone.replace(absent, "once", { signal: controller.signal }));
    expect((await phone.replace(absent, "once")).version, 0);
  },

  async afterMove({ user, device, pin }) {
    const [phone, tablet] = [await device("phone"), await device("tablet", { pins: [pin] })];
    expect((await save(tablet, user, "three")).head.log, 1);
    const seen = [];
    await failure(keyferry.PausedError, phone.monitor({ bytes: 1, onProgress: (progress) => seen.push(progress) }));
    const report = await phone.monitor({ timeMs: 60_000, onProgress: (progress) => seen.push(progress) });
    expect([seen[0].bytes, seen.at(-1).bytes > 0, seen.at(-1).left], [0, true, 0]);
    const news = report.changes.map((change) => `${text(change.value)} in ${change.log}`);
    expect(news, ["two in 0", "three in 1"]);
    expect([report.logs[0].history, report.logs[0].head.root, report.logs[1].history], ["closed", pin.root, "open"]);
    expect(
      [report.logs[1].compared > 0, report.logs[1].uncompared, report.owned[0].reverted, report.owned[0].unconfirmed],
      [true, "", false, false],
    );
    await phone.acknowledge(report);
    expect((await phone.monitor()).changes, []);
    await expectContacts(phone, 1);
    expect(await phone.attest(new Uint8Array(32)), 1);
  },

  async afterRetirement({ device }) {
    const sleeper = await device("sleeper");
    const { logs, owned } = await sleeper.monitor();
    expect([logs[0].history, text(owned[0].value), owned[0].head.log], ["unverified", "three", 1]);
    expect((await (await device("phone")).logs())[0].history, "closed");
    expect((await (await device("new install")).monitor()).logs[0].history, "none");
  },
};

/** `storageFor` returns a device's storage by its name, and `origin` is the example's server. */
export async function tell(chapter, storageFor, { origin, user, pin, steps }) {
  const get = async (path) => (await fetch(origin + path)).text();
  const bundle = JSON.parse(await get("/public.json"));
  if (chapter === "contract") return take(steps, storageFor, bundle);
  const cache = {};
  const tokens = (label) => (cache[label] ??= get(label ? `/token?label=${text(label)}` : "/token"));
  const clients = [];
  const open = async (options) => {
    clients.push(await keyferry.open({ bundle, tokens, storage: keyferry.memoryStorage(), ...options }));
    return clients.at(-1);
  };
  const device = async (name, options) => open({ storage: await storageFor(name), ...options });
  try {
    await chapters[chapter]({ user, pin, bundle, tokens, open, device });
  } finally {
    await Promise.all(clients.map((client) => client.close()));
  }
}
