// Rebuilds dist/. The output depends only on the sources and on the versions of Go, xz and the packages in package-lock.json.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

process.chdir(import.meta.dirname);

/** @type {(program: string, ...parameters: string[]) => Buffer} */
const runProgram = (program, ...parameters) =>
  execFileSync(program, parameters, { env: { ...process.env, GOOS: "js", GOARCH: "wasm" }, maxBuffer: Infinity, stdio: ["ignore", "pipe", "inherit"] });

/** Returns the name of the compressed module in dist/. */
function buildModule() {
  // Inlining is a tenth of the download, so only the packages that verify signatures and hashes keep it.
  const inlinedPackages = ["github.com/oasisprotocol/...", "crypto/...", "math/bits", "encoding/binary", "internal/byteorder"];
  const compilerFlags = ["-gcflags=all=-l", ...inlinedPackages.map((pattern) => `-gcflags=${pattern}=`)];
  runProgram("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", ...compilerFlags, "-o", "dist/nalora.wasm", "./wasm");
  const compressed = runProgram("xz", "--stdout", "--threads=1", "--check=crc32", "--lzma2=preset=9e,dict=8MiB,pb=0", "dist/nalora.wasm");
  rmSync("dist/nalora.wasm");
  const name = `nalora-${createHash("sha256").update(compressed).digest("hex").slice(0, 16)}.wasm.xz`;
  writeFileSync(`dist/${name}`, compressed);
  return name;
}

rmSync("dist", { recursive: true, force: true });
mkdirSync("dist");
const moduleName = buildModule();

/** @type {import("esbuild").BuildOptions} */
const commonOptions = {
  bundle: true,
  format: "esm",
  target: "es2022",
  outdir: "dist",
  alias: { "go:wasm_exec": `${runProgram("go", "env", "GOROOT").toString().trim()}/lib/wasm/wasm_exec.js` },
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
