/** Chromium's offscreen document. It hosts the network frame. */
import { relayFrameRequests } from '../frame-fetch.js';

relayFrameRequests();
