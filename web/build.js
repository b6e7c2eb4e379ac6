// Rebuilds dist/: the package's main entry point, and the wallet page.

import { readFileSync, writeFileSync } from "node:fs";
import { build } from "esbuild";
import { buildLibrary } from "./build_library.js";

const { moduleName, commonOptions } = await buildLibrary({ directory: "dist", buildTags: "nobankfiles,nobatches", entryPoint: "src/index.ts", project: "src" });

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
