// node node.js CHAPTER SETTING: tells one chapter of the story, with each device's state in a file.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { deserialize, serialize } from "node:v8";
import { memoryStorage } from "keyferry";
import { tell } from "./story.js";

async function storageFor(name) {
  const storage = memoryStorage();
  if (existsSync(name)) await storage.save(deserialize(readFileSync(name)));
  return { ...storage, close: async () => writeFileSync(name, serialize(await storage.load())) };
}

console.log((await tell(process.argv[2], storageFor, JSON.parse(process.argv[3]))) ?? "");
