/** The forms in which Node takes headers: an object, a list of pairs, or a flat list. */
export type Fields = Readonly<Record<string, unknown>> | readonly unknown[];

export const isFields = (arg: unknown): arg is Fields => typeof arg === "object" && arg !== null;

export type Field = readonly [name: string, value: unknown];

export function pairsOf(fields: Fields): Field[] {
  if (!Array.isArray(fields)) return Object.entries(fields);
  const pairs: unknown[][] = Array.isArray(fields[0]) ? fields : fields.flatMap((name, i) => (i % 2 === 0 ? [[name, fields[i + 1]]] : []));
  return pairs.map(([name, value]) => [String(name), value]);
}

export const valuesOf = (value: unknown) => (value === undefined ? [] : [value].flat().map(String));
