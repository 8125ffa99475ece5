// What an operator has selected or typed. It outlasts a reload, and each tab has its own.

/**
 * @template T
 * @param {string} name
 * @param {T} fallback
 * @returns {T}
 */
export const loadSessionValue = (name, fallback) => JSON.parse(sessionStorage.getItem(`swarmnet.console.${name}`) ?? "null") ?? fallback;
/** @param {string} name @param {unknown} value */
export const saveSessionValue = (name, value) => sessionStorage.setItem(`swarmnet.console.${name}`, JSON.stringify(value));
