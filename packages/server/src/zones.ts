// Browsers and phones know some time zones by a name that IANA has replaced, and some systems install only the present names.
// A node has the same list, in internal/row/zone/renamed.go.

import type { Parameters } from "./statement.ts";

/** Every Postgres has the present name of these. */
const presentNames = new Map([
  ["africa/asmera", "Africa/Asmara"],
  ["america/buenos_aires", "America/Argentina/Buenos_Aires"],
  ["america/catamarca", "America/Argentina/Catamarca"],
  ["america/coral_harbour", "America/Atikokan"],
  ["america/cordoba", "America/Argentina/Cordoba"],
  ["america/indianapolis", "America/Indiana/Indianapolis"],
  ["america/jujuy", "America/Argentina/Jujuy"],
  ["america/louisville", "America/Kentucky/Louisville"],
  ["america/mendoza", "America/Argentina/Mendoza"],
  ["asia/calcutta", "Asia/Kolkata"],
  ["asia/katmandu", "Asia/Kathmandu"],
  ["asia/rangoon", "Asia/Yangon"],
  ["asia/saigon", "Asia/Ho_Chi_Minh"],
  ["atlantic/faeroe", "Atlantic/Faroe"],
  ["pacific/ponape", "Pacific/Pohnpei"],
  ["pacific/truk", "Pacific/Chuuk"],
]);

/** These were renamed in 2020 or later, so Postgres is asked which name it has. That takes it some milliseconds. */
const latelyRenamed = [
  ["america/godthab", "america/nuuk"],
  ["europe/kiev", "europe/kyiv"],
  ["pacific/enderbury", "pacific/kanton"],
];

/** The SQL of the name by which Postgres knows a zone. */
export function zoneName(zone: string | null, parameters: Parameters): string {
  const key = zone?.toLowerCase() ?? "";
  const name = `${parameters.add(presentNames.get(key) ?? zone)}::text`;
  const pair = latelyRenamed.find((names) => names.includes(key));
  if (!pair) return name;
  return `coalesce((SELECT name FROM pg_timezone_names WHERE lower(name) IN ('${pair.join("', '")}') LIMIT 1), ${name})`;
}
