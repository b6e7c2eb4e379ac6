// Loads the WebAssembly module of web/wasm. Values cross the boundary as JSON text.
import "./wasm_exec.js";
const callbackName = "naloraModuleStarted";
async function readCompressedModule() {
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
async function startModule() {
    const stream = (await readCompressedModule()).stream().pipeThrough(new DecompressionStream("gzip"));
    const go = new Go();
    const { instance } = await WebAssembly.instantiate(await new Response(stream).arrayBuffer(), go.importObject);
    return new Promise((resolve, reject) => {
        Object.assign(globalThis, { [callbackName]: resolve });
        go.argv = ["nalora", callbackName];
        go.run(instance).catch(reject);
    });
}
let started;
/** Starts the module once. After a failure the next call tries again. */
export function loadModule() {
    started ??= startModule().catch((error) => {
        started = undefined;
        throw error;
    });
    return started;
}
