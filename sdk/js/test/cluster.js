import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

/** Runs a program, and returns its output. A failure's message holds all that it printed. */
export async function run(program, args, options) {
  const failed = (error) => Promise.reject(new Error(`${error.message}\n${error.stdout}`));
  return (await promisify(execFile)(program, args, { timeout: 600_000, ...options }).catch(failed)).stdout.trim();
}

/** A local cluster, driven by the keyferry command as its operator would. */
export class Cluster {
  constructor(dir) {
    this.dir = dir;
  }

  keyferry(...args) {
    return run("keyferry", [...args, "--dir", this.dir]);
  }

  async start(origin) {
    // With one replica a log, no device reads a head older than what another has just saved.
    const shape = ["--cells=1", "--sequencers=1", "--period=200ms", "--window=8s", "--lease=1s"];
    await this.keyferry("up", ...shape, "--new-suite=ed25519-mldsa44");
    const file = join(this.dir, "local.toml");
    await writeFile(file, `origins = ["${origin}"]\narchive = "${origin}/archive"\n${await readFile(file)}`);
    await this.keyferry("down");
    await this.keyferry("up");
    const line = (_, i) => `${JSON.stringify({ label: `contact-${i}`, value: btoa(`key-${i}`) })}\n`;
    await this.keyferry("import", await this.#write("contacts.jsonl", Array.from({ length: 120 }, line).join("")));
    this.authorities = await this.#write(
      "ca.pem",
      JSON.parse(await readFile(join(this.dir, "public.json"))).authorities,
    );
  }

  /** Returns the pin of the sealed log. */
  async move(deviceKey) {
    await this.keyferry("cohort", "enrol", "phones", await this.#write("roster", deviceKey));
    await this.keyferry("migrate", "start");
    await this.keyferry("migrate", "wait");
    const seal = JSON.parse(await this.keyferry("migrate", "seal", "--json"));
    await this.keyferry("cohort", "freeze");
    return { log: seal.log_id, size: seal.tree_size, root: seal.root };
  }

  async retire() {
    await this.keyferry("receipt", "record");
    await this.keyferry("retire");
    const { nodes } = JSON.parse(await this.keyferry("status", "--json"));
    for (const node of nodes) if (node.log === "old") process.kill(node.pid, "SIGKILL");
  }

  async #write(name, content) {
    await writeFile(join(this.dir, name), content);
    return join(this.dir, name);
  }
}
