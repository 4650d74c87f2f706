const MODULUS = 2 ** 31 - 1;
const MULTIPLIER = 48_271;

/** The Lehmer generator MINSTD. Its products are below 2^53, so Java computes the same numbers. */
export class SeededRandom {
  #state: number;

  constructor(seed: number) {
    this.#state = 1 + ((seed >>> 0) % (MODULUS - 1));
  }

  /** Returns an integer from 0 to `bound - 1`. */
  drawInteger(bound = MODULUS): number {
    this.#state = (this.#state * MULTIPLIER) % MODULUS;
    return Math.floor((this.#state / MODULUS) * bound);
  }
}
