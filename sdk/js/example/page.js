import * as keyferry from "keyferry";

const form = document.querySelector("form");
const text = (bytes) => new TextDecoder().decode(bytes);
/** Labels and values are other people's text. The isolates keep them from reordering the sentence around them. */
const quote = (bytes) => `“\u2068${text(bytes)}\u2069”`;
const element = (name, properties) => Object.assign(document.createElement(name), properties);

function say(textContent, className = "") {
  const line = element("li", { textContent, className });
  document.querySelector("ol").append(line);
  line.scrollIntoView({ block: "nearest" });
}

/** Shows something that the user must see, and resolves to the choice that they press. */
function ask(title, lines, choices) {
  const box = document.querySelector("section");
  const [heading, body, buttons] = box.children;
  document.querySelector("[role=status]").textContent = "";
  return new Promise((resolve) => {
    heading.textContent = title;
    body.replaceChildren(...lines.map((textContent) => element("p", { textContent })));
    const button = (choice) => element("button", { textContent: choice, onclick: () => resolve(choice) });
    buttons.replaceChildren(...choices.map(button));
    box.hidden = false;
    box.scrollIntoView({ block: "nearest" });
  }).finally(() => {
    box.hidden = true;
  });
}

/** Names the note by which this page's release 0.7.0 distrusted a value. It counts until the user has checked that. */
const oldNote = ({ label, value }) => `distrusted ${label} ${value}`;

function describeAnswer({ label, found, erased, value, version, head, reverted }) {
  const state = found ? `is ${quote(value)}, version ${version}` : erased ? "was erased" : "has no value";
  const revived = reverted || localStorage.getItem(oldNote({ label, value })) !== null;
  return [
    `${quote(label)} ${state}, in log ${head.log} at size ${head.size}.`,
    revived ? " A recovery may have undone a later change, so check it with its owner." : "",
  ].join("");
}

function describeChange({ label, version, value, erased, withheld, lie, caveat }) {
  const about = label.length > 0 ? quote(label) : "";
  if (lie) return `The directory misbehaved${about && ` about ${about}`}: ${lie}.`;
  if (caveat && value.length > 0) return `A recovery has left ${about} with ${quote(value)}, which may be revoked.`;
  if (caveat) return `This device could not check ${about || "the directory"} in full: ${caveat}.`;
  if (withheld) return `Version ${version} of ${quote(label)} was not written here, and its value was withheld.`;
  if (erased) return `The operator erased ${quote(label)}, version ${version}.`;
  return `Another device set ${quote(label)} to ${quote(value)}. Make sure that it was yours.`;
}

function describeError(error) {
  if (error.code === "locked") return "This page is open in another tab. Use that one, or close it and reload this.";
  const seconds = Math.max(Math.ceil(error.retryAfterMs / 1000), 1);
  const sentences = {
    OutcomeUnknownError: "The value may or may not be saved. Save the same value again to find out.",
    MisbehaviorError: `The directory${error.unproven ? " or a gateway" : ""} misbehaved: ${error.lie}. Do not use its keys.`,
    RefusedError: `The directory cannot be reached just now. Try again in ${seconds} s.`,
    UnsupportedError: "The directory has moved on, and needs a newer version of this page.",
    StateError: "This browser cannot keep the page's data. Make room on the device, and reload.",
  };
  const rejections = {
    "too-large": "That label or value is too long.",
    unauthenticated: "The directory did not accept your sign-in. Try again.",
    forbidden: "You are not allowed to do that with this label.",
  };
  return sentences[error.name] ?? rejections[error.code] ?? "That did not work. The browser's console says why.";
}

function complain(error) {
  console.error(error);
  if (error.code === "unauthenticated") tokens.clear(); // they may have expired
  say(describeError(error), "problem");
  if (error.cause instanceof keyferry.MisbehaviorError) complain(error.cause);
}

async function get(path) {
  const response = await fetch(path);
  if (!response.ok) throw new Error(`${path}: status ${response.status}`);
  return response.text();
}

// A real app asks its account service, which knows who is signed in.
const tokens = new Map();
async function tokenFor(label) {
  const path = label ? `/token?${new URLSearchParams({ label: text(label) })}` : "/token";
  if (!tokens.has(path)) tokens.set(path, await get(path));
  return tokens.get(path);
}

/** The page only shows a value, and warns beside one that is flagged, so it takes that out of its error. */
async function lookUp(phone, label) {
  try {
    return await phone.lookup(label);
  } catch (error) {
    if (error instanceof keyferry.RevertedError) return error.answer;
    throw error;
  }
}

/** Ends a label's warning, if the user has been told its value by its owner, and the directory agrees. */
async function trust(phone, label, value) {
  const answer = await lookUp(phone, label);
  if (text(answer.value) !== value) return say(`That is not the value: ${describeAnswer(answer)}`, "problem");
  await phone.acknowledge(answer);
  localStorage.removeItem(oldNote(answer));
  say(`Checked: ${quote(answer.label)} is ${quote(answer.value)}.`);
}

/** The last answer for each label that the user has saved, or has been shown in a conflict. */
const bases = new Map();

/** Another device's value is replaced only once the user has seen it, and only if it is still the latest. */
async function save(phone, label, value) {
  if (!bases.has(label)) {
    const current = await phone.own(label);
    if (current.found && (current.reverted || text(current.value) !== value)) {
      return offerToReplace(phone, label, value, current, "This label already has a value");
    }
    bases.set(label, current);
  }
  try {
    const saved = await phone.replace(bases.get(label), value);
    bases.set(label, saved);
    localStorage.removeItem(oldNote(saved));
    say(`Saved and verified: ${describeAnswer(saved)}`);
    await phone.acknowledge(saved);
  } catch (error) {
    if (!(error instanceof keyferry.ConflictError)) throw error;
    const title = error.maybeSaved ? "Another device has written since" : "Not saved: another device wrote first";
    await offerToReplace(phone, label, value, error.winner, title);
  }
}

/** Shows the user the latest value, which becomes the base, and saves over it if they ask. */
async function offerToReplace(phone, label, value, latest, title) {
  const theirs = describeAnswer(latest);
  const choice = await ask(title, [theirs], ["Keep theirs", "Replace it with mine"]);
  bases.set(label, latest);
  await phone.acknowledge(latest); // which ends a conflict's call, and no flag
  if (choice === "Keep theirs") say(`Not saved: ${theirs}`);
  else await save(phone, label, value);
}

/** A change is acknowledged only when the user says so. Until then every catch-up reports it, even after a reload. */
async function catchUp(phone) {
  const { report, error } = await phone.monitor().then(
    (report) => ({ report }),
    (error) => ({ report: error.report, error }),
  );
  if (report?.changes.length > 0) {
    const warnings = report.changes.map(describeChange);
    await ask("Check your keys", warnings, ["I have seen this"]);
    await phone.acknowledge(report);
    for (const warning of warnings) say(warning, "problem");
  }
  if (error) throw error;
  const histories = {
    open: "verified so far",
    closed: "verified to its end",
    unverified: "retired unverified",
    none: "retired",
  };
  say(`Caught up: ${report.logs.map((log) => `log ${log.head.log} is ${histories[log.history]}`).join(", ")}.`);
}

/** Keeps the form off while a call runs, so that a double click does it once. */
async function whileBusy(call) {
  const [fields, status, focused] = [
    form.firstElementChild,
    document.querySelector("[role=status]"),
    document.activeElement,
  ];
  fields.disabled = true;
  status.textContent = "Working…";
  await call.catch(complain);
  status.textContent = "";
  fields.disabled = false;
  focused.focus({ preventScroll: true });
}

async function start() {
  // A real app has the bundle built in, since it is all that the app trusts.
  const bundle = JSON.parse(await get("/public.json"));
  const storage = await keyferry.indexedDBStorage(`example ${bundle.logs[0].configuration}`);
  const phone = await keyferry.open({ bundle, storage, tokens: tokenFor });
  const actions = {
    lookup: async ({ label }) => say(`Verified: ${describeAnswer(await lookUp(phone, label))}`),
    update: ({ label, value }) => save(phone, label, value),
    trust: ({ label, value }) => trust(phone, label, value),
    monitor: () => catchUp(phone),
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    whileBusy(actions[event.submitter.name](Object.fromEntries(new FormData(form))));
  });
  form.firstElementChild.disabled = false;
}

start().catch(complain);
