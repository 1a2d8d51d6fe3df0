// Holds one language to ../../contract/stories.txt. That language only takes the steps, and says what each returned.
import assert from "node:assert/strict";
import { copyFile, mkdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";

const text = await readFile("../contract/stories.txt", "utf8");
const stories = text.split(/^== /m).slice(1);

/**
 * `take` is given the steps, and a folder that has them in the file "steps", beside public.json. Each step is a device,
 * a label, a call, its argument, a lookup token and the owner's token. It returns one line for each.
 */
export async function checkContract(cluster, language, take) {
  const [steps, lines, lookupToken] = [[], [], await cluster.keyferry("token", "--history")];
  for (const [i, story] of stories.entries()) {
    const [title, ...rest] = story.trim().split("\n");
    const label = `${language}-story-${i}`;
    const ownerToken = await cluster.keyferry("token", label);
    for (const line of rest) {
      const [step, want = "ok"] = line.split(" => ");
      const [device, call, argument = ""] = step.split(" ");
      steps.push([`${label}-${device}`, label, call, argument, lookupToken, ownerToken]);
      lines.push((result = want) => `${title}: ${step} => ${result}`);
    }
  }
  const dir = `${cluster.dir}-${language}`;
  await mkdir(dir);
  await copyFile(join(cluster.dir, "public.json"), join(dir, "public.json"));
  await writeFile(join(dir, "steps"), steps.map((step) => step.join("\t")).join("\n"));
  const results = (await take(steps, dir)).split("\n");
  assert.deepEqual(
    lines.map((line, i) => line(results[i] ?? "nothing")),
    lines.map((line) => line()),
  );
}
