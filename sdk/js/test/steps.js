// Takes the steps of the contract with the JavaScript client. See contract.js.
import { open } from "keyferry";

const text = (bytes) => new TextDecoder().decode(bytes);

async function newDevice(storage, bundle, label, lookupToken, ownerToken) {
  let phone, offline, last, kept, report;
  const tokens = (owned) => (offline ? Promise.reject(new Error("offline")) : owned ? ownerToken : lookupToken);
  const answered = (answer) => {
    last = answer;
    return answer.found ? `${answer.version} ${text(answer.value)}` : "absent";
  };
  const calls = {
    lookup: () => phone.lookup(label).then(answered),
    version: (version) => phone.lookupVersion(0, label, Number(version)).then(answered),
    own: () => phone.own(label).then(answered),
    save: async (value) => answered(await phone.replace(await phone.own(label), value)),
    replace: (value) => phone.replace(kept, value).then(answered),
    ownNew: () => phone.ownNew(label),
    disown: () => phone.disown(label),
    expect: (value) => phone.expect(label, value, Date.now() + 3_600_000),
    acknowledge: () => phone.acknowledge(last),
    dismiss: () => phone.acknowledge(report),
    close: () => phone.close(),
    async monitor() {
      report = await phone.monitor();
      return ["changes", ...report.changes.map(({ value }) => text(value))].join(" ");
    },
    async restart() {
      await phone?.close();
      phone = await open({ bundle, tokens, storage: await storage() });
    },
    async keep() {
      kept = structuredClone(last);
    },
    async offline() {
      offline = true;
    },
    async online() {
      offline = false;
    },
  };
  const explain = ({ name, code, winner, maybeSaved }) =>
    `${name.replace("Error", "").toLowerCase()} ${winner ? answered(winner) : code}${maybeSaved ? " maybe-saved" : ""}`;
  await calls.restart();
  return async (call, argument) => (await calls[call](argument).catch(explain)) ?? "ok";
}

/** `storageFor` returns a device's storage by its name. */
export async function take(steps, storageFor, bundle) {
  const [devices, results] = [{}, []];
  for (const [name, label, call, argument, ...tokens] of steps) {
    devices[name] ??= await newDevice(() => storageFor(name), bundle, label, ...tokens);
    results.push(await devices[name](call, argument));
  }
  for (const device of Object.values(devices)) await device("close");
  return results.join("\n");
}
