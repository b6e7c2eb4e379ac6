// Loads the WebAssembly module of web/wasm. A request crosses the boundary as JSON text, and a response as plain values.

import "go:wasm_exec";
import { XzReadableStream } from "xz-decompress";
import { NaloraError } from "./types.js";

/** The relative URL of the module, whose name holds the hash of its content. build.js defines it. */
declare const MODULE_PATH: string;

/** What the module needs from JavaScript. No function throws; each rejects instead. */
export interface Host {
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  loadItem(key: string): Promise<string | null>;
  saveItem(key: string, value: string): Promise<void>;
}

export type MethodName =
  | "getBalance"
  | "listEntries"
  | "getTariff"
  | "generateKey"
  | "validatePayment"
  | "checkRecipient"
  | "pay"
  | "lookUpKey"
  | "cancelKey"
  | "signPayment"
  | "submitPayment"
  | "createRequest"
  | "parseRequest"
  | "payRequest"
  | "getRequestState"
  | "refund"
  | "getRefundTotals"
  | "authorize"
  | "getAuthorization"
  | "listAuthorizations"
  | "capture"
  | "release"
  | "exportProof"
  | "verifyProof"
  | "payMessage"
  | "exportStatement"
  | "close";

export interface WalletHandle extends Record<MethodName, (request: string, notify: () => void, ...files: Uint8Array[]) => Promise<any>> {
  address: string;
  hashKey(key: string): string | undefined;
}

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
const stallTimeoutMs = 30_000;

/** Returns the compressed module. A download that delivers nothing for stallTimeoutMs fails. */
async function openCompressedModule(): Promise<ReadableStream<Uint8Array>> {
  const url = new URL(MODULE_PATH, import.meta.url);
  if (url.protocol === "file:") {
    const specifier = "node:fs/promises"; // A variable, so that bundlers for browsers leave it alone.
    const { readFile } = await import(/* @vite-ignore */ /* webpackIgnore: true */ specifier);
    return new Blob([await readFile(url)]).stream();
  }
  const controller = new AbortController();
  let timer = 0;
  const stopTimer = () => clearTimeout(timer);
  const restartTimer = () => {
    stopTimer();
    timer = setTimeout(() => controller.abort(new Error(`GET ${url}: no data for ${stallTimeoutMs} ms`)), stallTimeoutMs);
  };
  restartTimer();
  const response = await fetch(url, { signal: controller.signal });
  if (!response.ok || response.body === null) {
    throw new Error(`GET ${url}: status ${response.status}`);
  }
  return response.body.pipeThrough(new TransformStream({
    transform(chunk, output) {
      restartTimer();
      output.enqueue(chunk);
    },
    flush: stopTimer,
  }));
}

async function startModule(): Promise<Module> {
  // Decompression and compilation overlap with the download.
  const source = new Response(new XzReadableStream(await openCompressedModule()), { headers: { "Content-Type": "application/wasm" } });
  const go = new Go();
  // The client follows epochs in the background. Its timers must not keep a Node.js process from exiting.
  const scheduleTimeout = go.importObject.gojs["runtime.scheduleTimeoutEvent"];
  go.importObject.gojs["runtime.scheduleTimeoutEvent"] = (stackPointer) => {
    scheduleTimeout(stackPointer);
    go._scheduledTimeouts.forEach((timer) => timer.unref?.());
  };
  const { instance } = await WebAssembly.instantiateStreaming(source, go.importObject);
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
    throw new NaloraError("unavailable", `load the WebAssembly module: ${error}`);
  });
  return started;
}
