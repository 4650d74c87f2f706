/** Chromium's offscreen document. It provides a monotonic clock, and hosts the network frame. */
import { serveClockReadings } from '../external-clock.js';
import { relayFrameChannels } from '../frame-fetch.js';

serveClockReadings();
relayFrameChannels();
