/** A script of its own, which only the worker of a private client loads. See `encapsulation-loader.ts`. */
import * as encapsulation from '../../../client/src/oblivious/encapsulation.js';

Object.assign(globalThis, {
  finchpostEncapsulation: encapsulation,
  finchpostGateways: JSON.parse(GATEWAYS_JSON) as unknown,
});
