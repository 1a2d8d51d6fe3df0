import { indexedDBStorage, open } from "keyferry";

const form = document.querySelector("form");
const text = (bytes) => new TextDecoder().decode(bytes);

function say(line) {
  document.querySelector("ol").appendChild(document.createElement("li")).textContent = line;
}

function show({ label, found, value, version, head }) {
  const state = found ? `is ${text(value)}, version ${version}` : "is absent";
  say(`${text(label)} ${state}, in log ${head.log} at size ${head.size}`);
}

// A real app asks its account service, which knows who is signed in.
const tokens = new Map();
async function tokenFor(label) {
  const path = label ? `/token?${new URLSearchParams({ label: text(label) })}` : "/token";
  if (!tokens.has(path)) tokens.set(path, await (await fetch(path)).text());
  return tokens.get(path);
}

async function catchUp(phone) {
  const { report, error } = await phone.monitor().then(
    (report) => ({ report }),
    (error) => ({ report: error.report, error }),
  );
  for (const change of report?.changes ?? []) {
    say(change.lie || change.caveat || `another device set ${text(change.label)} to ${text(change.value)}`);
  }
  if (report) await phone.acknowledge(report);
  if (error) throw error;
  say(`caught up: ${report.logs.map((log) => `log ${log.head.log} is ${log.history}`).join(", ")}`);
}

async function start() {
  // A real app has the bundle built in, since it is all that the app trusts.
  const bundle = await (await fetch("/public.json")).json();
  const storage = await indexedDBStorage(`example ${bundle.logs[0].configuration}`);
  const phone = await open({ bundle, storage, tokens: tokenFor });
  const actions = {
    lookup: async ({ label }) => show(await phone.lookup(label)),
    update: async ({ label, value }) => show(await phone.update(label, value)),
    monitor: () => catchUp(phone),
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    actions[event.submitter.name](Object.fromEntries(new FormData(form))).catch(say);
  });
  form.querySelector("fieldset").disabled = false;
}

start().catch(say);
