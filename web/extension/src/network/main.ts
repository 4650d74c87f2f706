/** The credentialless frame from whose dedicated worker Chromium sends all requests. */
import { startFrameWorker } from '../frame-fetch.js';

startFrameWorker();
