// Rebuilds dist/. go.mod and package-lock.json fix the versions of the tools, so every checkout of a commit gives the same output.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { buffer } from "node:stream/consumers";
import { build } from "esbuild";
import xz from "xz-decompress";

process.chdir(import.meta.dirname);

const goVersion = /^go (.+)$/m.exec(readFileSync("../go.mod", "utf8"))?.[1];
const environment = { ...process.env, GOOS: "js", GOARCH: "wasm", GOTOOLCHAIN: `go${goVersion}` };

/** @type {(program: string, ...parameters: string[]) => Buffer} */
const runProgram = (program, ...parameters) =>
  execFileSync(program, parameters, { env: environment, maxBuffer: Infinity, stdio: ["ignore", "pipe", "inherit"] });

/** @type {(compressed: Buffer<ArrayBuffer>) => Promise<Buffer>} */
const decompressModule = (compressed) => buffer(new xz.XzReadableStream(new Blob([compressed]).stream()));

/**
 * Returns the compressed module. Versions of xz compress differently, so previous is kept if it has the same content.
 * @param {Buffer<ArrayBuffer> | undefined} previous
 */
async function buildModule(previous) {
  // Inlining is a tenth of the download, so only the packages that verify signatures and hashes keep it.
  const inlinedPackages = ["github.com/oasisprotocol/...", "crypto/...", "math/bits", "encoding/binary", "internal/byteorder"];
  const compilerFlags = ["-gcflags=all=-l", ...inlinedPackages.map((pattern) => `-gcflags=${pattern}=`)];
  runProgram("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", ...compilerFlags, "-o", "dist/nalora.wasm", "./wasm");
  if (previous && (await decompressModule(previous)).equals(readFileSync("dist/nalora.wasm"))) return previous;
  return runProgram("xz", "--stdout", "--threads=1", "--check=crc32", "--lzma2=preset=9e,dict=8MiB,pb=0", "dist/nalora.wasm");
}

mkdirSync("dist", { recursive: true });
const previousName = readdirSync("dist").find((name) => name.endsWith(".wasm.xz"));
const compressedModule = await buildModule(previousName ? readFileSync(`dist/${previousName}`) : undefined);
const moduleName = `nalora-${createHash("sha256").update(compressedModule).digest("hex").slice(0, 16)}.wasm.xz`;
rmSync("dist", { recursive: true });
mkdirSync("dist");
writeFileSync(`dist/${moduleName}`, compressedModule);

/**
 * esbuild writes each input's path into the bundle. An alias would add the path from this checkout to GOROOT.
 * @type {import("esbuild").Plugin}
 */
const goRuntimePlugin = {
  name: "go",
  setup(plugin) {
    // By default the decoder removes a leading U+FEFF from every string that leaves the module.
    const contents = readFileSync(`${runProgram("go", "env", "GOROOT").toString().trim()}/lib/wasm/wasm_exec.js`, "utf8")
      .replace('new TextDecoder("utf-8")', 'new TextDecoder("utf-8", { ignoreBOM: true })');
    plugin.onResolve({ filter: /^go:wasm_exec$/ }, () => ({ namespace: "go", path: "wasm_exec" }));
    plugin.onLoad({ namespace: "go", filter: /^wasm_exec$/ }, () => ({ contents }));
  },
};

/** @type {import("esbuild").BuildOptions} */
const commonOptions = {
  bundle: true,
  format: "esm",
  target: "es2022",
  outdir: "dist",
  plugins: [goRuntimePlugin],
  define: { MODULE_PATH: JSON.stringify(`./${moduleName}`) },
  banner: { js: "/*! Contains wasm_exec.js, copyright The Go Authors, under the BSD licence at https://go.dev/LICENSE. */" },
};

runProgram("npx", "tsc", "--project", "src");
await build({ ...commonOptions, entryPoints: ["src/index.ts"] });

// The server lets browsers keep every file with a hyphen in its name for ever, so each such name must end in a hash.
const { metafile } = await build({
  ...commonOptions,
  entryPoints: ["page/main.ts", "page/wallet.css"],
  entryNames: "page-[hash]",
  minify: true,
  metafile: true,
});
const outputs = Object.entries(metafile.outputs);
const findOutput = (/** @type {string} */ source) => outputs.find(([, { entryPoint }]) => entryPoint === source)?.[0] ?? "";
const html = readFileSync("page/index.html", "utf8")
  .replace('"main.ts"', `"${findOutput("page/main.ts")}"`)
  .replace('"wallet.css"', `"${findOutput("page/wallet.css")}"`)
  .replace('"nalora.wasm.xz"', `"dist/${moduleName}"`);
writeFileSync("dist/page.html", html);

const assetPaths = [`dist/${moduleName}`, ...outputs.map(([path]) => path)];
await build({ entryPoints: { page_worker: "page/worker/main.ts" }, outdir: "dist", define: { ASSET_PATHS: JSON.stringify(assetPaths) } });
