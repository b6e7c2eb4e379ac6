// Loads the WebAssembly module of web/wasm. Values cross the boundary as JSON text.

import "./wasm_exec.js";

/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
  sendRequest(url: string, body: string | null, signal: AbortSignal): Promise<{ status: number; body: Uint8Array }>;
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  loadItem(key: string): Promise<string | null>;
  saveItem(key: string, value: string): Promise<void>;
}

export interface WalletHandle {
  address: string;
  getBalance(): Promise<string>;
  signPayment(payment: string): Promise<string>;
  submitPayment(transaction: string, onDebited: () => void): Promise<string>;
}

type OpenWallet = (config: string, host: Host) => Promise<WalletHandle>;

/** The runtime that wasm_exec.js defines. */
declare const Go: new () => {
  argv: string[];
  importObject: WebAssembly.Imports;
  run(instance: WebAssembly.Instance): Promise<void>;
};

const callbackName = "naloraModuleStarted";

async function readCompressedModule(): Promise<Blob> {
  const url = new URL("./nalora.wasm.gzip", import.meta.url);
  if (url.protocol === "file:") {
    const specifier = "node:fs/promises"; // A variable, so that bundlers for browsers leave it alone.
    const { readFile } = await import(/* @vite-ignore */ /* webpackIgnore: true */ specifier);
    return new Blob([await readFile(url)]);
  }
  const response = await fetch(url);
  if (!response.ok) {
    throw new Error(`GET ${url}: status ${response.status}`);
  }
  return response.blob();
}

async function startModule(): Promise<OpenWallet> {
  const stream = (await readCompressedModule()).stream().pipeThrough(new DecompressionStream("gzip"));
  const go = new Go();
  const { instance } = await WebAssembly.instantiate(await new Response(stream).arrayBuffer(), go.importObject);
  return new Promise((resolve, reject) => {
    Object.assign(globalThis, { [callbackName]: resolve });
    go.argv = ["nalora", callbackName];
    go.run(instance).catch(reject);
  });
}

let started: Promise<OpenWallet> | undefined;

/** Starts the module once. After a failure the next call tries again. */
export function loadModule(): Promise<OpenWallet> {
  started ??= startModule().catch((error) => {
    started = undefined;
    throw error;
  });
  return started;
}
