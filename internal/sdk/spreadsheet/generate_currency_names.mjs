// @ts-check
// Writes currency_names.tsv.gz from the Unicode CLDR data in Node.js. A line has a kind, a name in lower case, and its codes.
// The kind "name" is a whole name, "noun" is its word for the unit, and "stem" is such a word of a language with case endings.

import { writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";

const inflectingLanguages = "bs cs el et fi hr hu is lt lv pl ro ru sk sl sr sr-Latn tr uk".split(" ");
const languages = [...inflectingLanguages, ..."ar bg ca da de en es fr he hi id it ja ko ms nb nl pt pt-PT sv sw th vi zh zh-Hant".split(" ")];
const minStemLength = 4;
/** Nouns that more often mean something else, as in "livre de paie", and words at their position that are no unit. */
const otherWords = /^(livres?|libra|corona|punta|pesos?|pes[ai]r?|pond|sum.*|takes?|slot|gold|mar[ck].*|n[ou]+e?[vw]?[aeouy].*|dobr.*|dram.*|real.*|lev.*|colon.*|sol.*|convertible|font.?|lire|liber|franco|franchi|ang.*|leon.*|denari|coronas|corone|riais|pesas|rupi)$/;
const getName = (/** @type {string} */ language, /** @type {string} */ code) => new Intl.DisplayNames(language, { type: "currency" }).of(code) ?? code;
// CLDR has no list of the current currencies here. Those of the past have their years in parentheses, or no name in Swahili.
const codes = Intl.supportedValuesOf("currency").filter((code) => !/\(\d/.test(getName("en", code)) && getName("sw", code) !== code);

/** @type {(language: string, code: string) => string[]} */
function listNames(language, code) {
  const format = new Intl.NumberFormat(language, { style: "currency", currency: code, currencyDisplay: "name", maximumFractionDigits: 0 });
  const plurals = [1, 2, 5].map((count) => format.formatToParts(count).find(({ type }) => type === "currency")?.value ?? code);
  return [getName(language, code), ...plurals].filter((name) => name !== code && /\p{L}/u.test(name));
}

const splitWords = (/** @type {string} */ name) => name.normalize("NFKC").replaceAll("İ", "i").toLowerCase().match(/[\p{L}\p{M}]+/gu) ?? [];

/** @type {Map<string, Set<string>>} */
const entries = new Map();
/** @type {(kind: string, name: string, code: string) => void} */
const addEntry = (kind, name, code) => void entries.set(`${kind}\t${name}`, (entries.get(`${kind}\t${name}`) ?? new Set()).add(code));

for (const language of languages) {
  const segmenter = new Intl.Segmenter(language, { granularity: "word" });
  const segmentName = (/** @type {string} */ name) => splitWords(name).flatMap((word) => [...segmenter.segment(word)].map(({ segment }) => segment));
  // The noun is at the end at which the names of two dollars agree.
  const nounIndex = segmentName(getName(language, "CAD"))[0] === segmentName(getName(language, "AUD"))[0] ? 0 : -1;
  for (const code of codes) {
    for (const name of listNames(language, code)) {
      const noun = segmentName(name).at(nounIndex) ?? "";
      addEntry("name", splitWords(name).join(" "), code);
      const stem = noun.replace(/[aeiouyаяиыοα]$/u, "");
      if (!code.startsWith("X") && !name.includes("(") && !otherWords.test(noun)) {
        addEntry("noun", noun, code);
        if (inflectingLanguages.includes(language) && stem.length >= minStemLength) addEntry("stem", stem, code);
      }
    }
  }
}
const lines = [...entries].map(([key, codes]) => `${key}\t${[...codes].join(" ")}\n`).sort();
writeFileSync(new URL("currency_names.tsv.gz", import.meta.url), gzipSync(lines.join(""), { level: 9 }));
