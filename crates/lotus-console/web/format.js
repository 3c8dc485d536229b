// Numbers, times and names as text. A missing value is a dash.

/** @typedef {(value: number | null | undefined) => string} Formatter */

const INTEGER = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const ROUNDED = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });

/**
 * @param {string[]} units
 * @param {number} factor The ratio of consecutive units.
 * @returns {Formatter}
 */
function createUnitFormatter(units, factor) {
  return (value) => {
    if (typeof value !== "number") return "–";
    const index = units.findLastIndex((_, index) => index === 0 || value >= factor ** index);
    return ROUNDED.format(value / factor ** index) + units[index];
  };
}

export const formatMicroseconds = createUnitFormatter([" µs", " ms", " s"], 1000);
export const formatBytes = createUnitFormatter([" B", " KiB", " MiB", " GiB", " TiB"], 1024);
export const formatRate = createUnitFormatter(["", "k", "M"], 1000);

/** @param {number | bigint | null | undefined} value */
export function formatCount(value) {
  return value === null || value === undefined ? "–" : INTEGER.format(value);
}

/** @param {number} timeMs Unix time. */
export function formatTime(timeMs) {
  return new Date(timeMs).toISOString().slice(11, 23);
}

/** @param {string} name In snake case or kebab case. */
export function formatName(name) {
  return name.charAt(0).toUpperCase() + name.slice(1).replaceAll(/[-_]/g, " ");
}
