// Loads the WebAssembly module of web/wasm. Values cross the boundary as JSON text.

import "./wasm_exec.js";

/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  loadItem(key: string): Promise<string | null>;
  saveItem(key: string, value: string): Promise<void>;
}

export type MethodName =
  | "getBalance"
  | "getTariff"
  | "generateKey"
  | "validatePayment"
  | "pay"
  | "lookUpKey"
  | "cancelKey"
  | "signPayment"
  | "submitPayment"
  | "close";

export type WalletHandle = { address: string } & Record<MethodName, (request: string, notify: () => void) => Promise<string>>;

export interface Module {
  openWallet(config: string, host: Host): Promise<WalletHandle>;
  formatAmount(minorUnits: string, currencyCode: string, decimals: number): string;
}

/** The runtime that wasm_exec.js defines. */
declare const Go: new () => {
  argv: string[];
  importObject: { gojs: Record<string, (stackPointer: number) => void> };
  _scheduledTimeouts: Map<number, { unref?(): void }>;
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

async function startModule(): Promise<Module> {
  const stream = (await readCompressedModule()).stream().pipeThrough(new DecompressionStream("gzip"));
  const go = new Go();
  // The client follows epochs in the background. Its timers must not keep a Node.js process from exiting.
  const scheduleTimeout = go.importObject.gojs["runtime.scheduleTimeoutEvent"];
  go.importObject.gojs["runtime.scheduleTimeoutEvent"] = (stackPointer) => {
    scheduleTimeout(stackPointer);
    go._scheduledTimeouts.forEach((timer) => timer.unref?.());
  };
  const { instance } = await WebAssembly.instantiate(await new Response(stream).arrayBuffer(), go.importObject);
  return new Promise((resolve, reject) => {
    Object.assign(globalThis, { [callbackName]: resolve });
    go.argv = ["nalora", callbackName];
    go.run(instance).catch(reject);
  });
}

let started: Promise<Module> | undefined;

/** Starts the module once. After a failure the next call tries again. */
export function loadModule(): Promise<Module> {
  started ??= startModule().catch((error) => {
    started = undefined;
    throw error;
  });
  return started;
}
