// What an app's compiler makes of the packed types.
import { type Answer, ConflictError, indexedDBStorage, open } from "keyferry";

export async function save(bundle: string): Promise<Answer> {
  const phone = await open({ bundle, storage: await indexedDBStorage("directory"), tokens: async () => "token" });
  // @ts-expect-error: a label is text or bytes
  await phone.lookup(7);
  for (const result of await phone.sync(["bea"])) {
    // @ts-expect-error: a result may be an error
    result.answer.found;
    if (!result.error) result.answer.found;
  }
  return phone.replace(await phone.own("alice"), new Uint8Array(32)).catch((error) => {
    if (error instanceof ConflictError) return error.winner;
    throw error;
  });
}
