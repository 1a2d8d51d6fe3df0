/** Go's wasm_exec.js, which build.js wraps. The Go program sees `scope` as its global object. */
export function install(scope: object): {
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
};
