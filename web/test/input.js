// Usage: node input.js. Tests the parsers of the wallet page without a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const { outputFiles } = await build({ entryPoints: [fileURLToPath(new URL("../page/input.ts", import.meta.url))], format: "esm", write: false });
/** @type {typeof import("../page/input.js")} */
const { formatInput, localizeAmount, formatLink, parseAmount, parseLink } = await import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);

const euro = { code: "EUR", decimals: 2 };
const dinar = { code: "KWD", decimals: 3 };

void test("an amount has one reading, or is refused", () => {
  for (const [text, currency, locale, expected] of /** @type {const} */ ([
    ["12", euro, "en", 1200n],
    [" 12.5 ", euro, "de", 1250n],
    ["12,50", euro, "en", 1250n],
    [".5", euro, "en", 50n],
    ["12.", euro, "en", 1200n],
    ["1,000", euro, "en", 100_000n],
    ["1.000", euro, "de", 100_000n],
    ["1.000,50 €", euro, "en", 100_050n],
    ["eur 1\u202f000,5", euro, "fr", 100_050n],
    ["1’000.50", euro, "de-CH", 100_050n],
    ["12,34,567.00", euro, "en-IN", 123_456_700n],
    ["１２．５", euro, "ja", 1250n],
    ["1,000,000", undefined, "de", 1_000_000n],
    ["1.234", dinar, "en", 1234n],
    ["0,500", dinar, "en", 500n],
    ["1.000", euro, "en", /two ways/],
    ["1,000", euro, "de", /two ways/],
    ["1,234", dinar, "en", /two ways/],
    ["0,500", euro, "en", /at most 2 decimals/],
    ["1.5", undefined, "en", /whole number/],
    ["0.00", euro, "en", /more than zero/],
    ["9".repeat(30), euro, "en", /larger than any account/],
    ...["", ".", "-5", "1e3", "0x10", "$5", "5 USD", "1,00,0", "1.000.5", "12 50", "1,2,3", "5²", "½"].map((text) => /** @type {const} */ ([text, euro, "en", /as a number/])),
  ])) {
    if (expected instanceof RegExp) {
      assert.throws(() => parseAmount(text, currency, locale), expected, text);
    } else {
      assert.equal(parseAmount(text, currency, locale), expected, text);
    }
  }
});

void test("an amount that the page fills in reads as itself", () => {
  for (const currency of [undefined, euro, dinar, { code: "POINTS", decimals: 18 }]) {
    for (const locale of ["en", "de", "ar-EG", "fa"]) {
      for (const minorUnits of [1n, 999n, 1234n, 100_000n, 2n ** 63n - 1n]) {
        assert.equal(parseAmount(formatInput(minorUnits, currency, locale), currency, locale), minorUnits);
      }
    }
  }
});

void test("a payment link keeps its content, and a damaged one is refused", () => {
  const request = { recipient: "nal1x", amount: 1250n, reference: "a&amount=1 #+%" };
  const link = formatLink("https://wallet.example/", "ab", request);
  assert.deepEqual(parseLink(link, "ab"), request);
  assert.equal(parseLink("nal1x", "ab"), undefined);
  assert.throws(() => parseLink(link, "cd"), /another network/);
  for (const damaged of [`${link}&amount=1`, link.replace("1250", "12.50"), link.replace("1250", "-1")]) {
    assert.throws(() => parseLink(damaged, "ab"), /damaged/);
  }
  for (let length = link.indexOf("&amount"); length < link.length; length++) {
    assert.throws(() => parseLink(link.slice(0, length), "ab"), /cut short/);
  }
});

test("amounts are shown with the separators of the locale", () => {
  assert.equal(localizeAmount("1200.500 KWD", "en"), "1,200.500 KWD");
  assert.equal(localizeAmount("1200.500 KWD", "de"), "1.200,500 KWD");
  assert.equal(localizeAmount("1200", "pt-BR"), "1.200");
});
