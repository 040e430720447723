// Chance that a seed fixes, for the tests that make their own programs.

/**
 * @param {number} seed
 * @returns {<T>(choices: T[]) => T} Picks one.
 */
export function randomness(seed) {
  let state = seed;
  return (choices) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return choices[Math.floor((state / 2 ** 32) * choices.length)];
  };
}
