// Builds one entry point of the package. go.mod and package-lock.json fix the versions of the tools, so every checkout of a commit gives the same output.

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
 * Replaces the content of directory with the compressed module, and returns its name. Versions of xz compress differently, so the
 * previous module is kept if it has the same content.
 * @type {(directory: string, buildTags: string) => Promise<string>}
 */
async function buildModule(directory, buildTags) {
  mkdirSync(directory, { recursive: true });
  const [previousName, path] = [readdirSync(directory).find((name) => name.endsWith(".wasm.xz")), `${directory}/nalora.wasm`];
  // Inlining is a tenth of the download, so only the packages that verify signatures and hashes keep it.
  const inlinedPackages = ["github.com/oasisprotocol/...", "crypto/...", "math/bits", "encoding/binary", "internal/byteorder"];
  const compilerFlags = ["-gcflags=all=-l", ...inlinedPackages.map((pattern) => `-gcflags=${pattern}=`)];
  runProgram("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", `-tags=${buildTags}`, ...compilerFlags, "-o", path, "./wasm");
  let compressed = previousName && readFileSync(`${directory}/${previousName}`);
  if (!compressed || !(await decompressModule(compressed)).equals(readFileSync(path))) {
    compressed = Buffer.from(runProgram("xz", "--stdout", "--threads=1", "--check=crc32", "--lzma2=preset=9e,dict=8MiB,pb=0", path));
  }
  const name = `nalora-${createHash("sha256").update(compressed).digest("hex").slice(0, 16)}.wasm.xz`;
  rmSync(directory, { recursive: true });
  mkdirSync(directory);
  writeFileSync(`${directory}/${name}`, compressed);
  return name;
}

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

/**
 * Writes the module, the script and the declarations of entryPoint to directory. It returns the options of a script with that module.
 * @param {{directory: string, buildTags: string, entryPoint: string, project: string}} library
 */
export async function buildLibrary({ directory, buildTags, entryPoint, project }) {
  const moduleName = await buildModule(directory, buildTags);
  /** @type {import("esbuild").BuildOptions} */
  const commonOptions = {
    bundle: true,
    format: "esm",
    target: "es2022",
    outdir: directory,
    plugins: [goRuntimePlugin],
    define: { MODULE_PATH: JSON.stringify(`./${moduleName}`) },
    banner: { js: "/*! Contains wasm_exec.js, copyright The Go Authors, under the BSD licence at https://go.dev/LICENSE. */" },
  };
  runProgram("npx", "tsc", "--project", project);
  await build({ ...commonOptions, entryPoints: [entryPoint] });
  return { moduleName, commonOptions };
}
