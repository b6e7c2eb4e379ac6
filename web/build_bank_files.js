// Rebuilds dist-bank-files/, which only the package's archive has.

import { buildLibrary } from "./build_library.js";

await buildLibrary({ directory: "dist-bank-files", buildTags: "", entryPoint: "src/bank_files.ts", project: "src/tsconfig.bank_files.json" });
