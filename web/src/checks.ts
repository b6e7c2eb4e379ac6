import { NaloraError } from "./types.js";

/** JSON would encode null and NaN as the default, which for a restriction or a number is not what the caller meant. */
export function checkDefined<Fields extends object>(fields: Fields): Fields {
  for (const [name, value] of Object.entries(fields)) {
    if (value === null || Number.isNaN(value instanceof Date ? value.getTime() : value) || (Array.isArray(value) && value.length === 0)) {
      throw new NaloraError("invalid_input", `${name} is ${Array.isArray(value) ? "empty" : value}, expected a value or undefined`);
    }
  }
  return fields;
}
