/** JSON would encode null and NaN as the default, which for a restriction or a number is not what the caller meant. */
export declare function checkDefined<Fields extends object>(fields: Fields): Fields;
