/** The credentialless frame from which Chromium sends all requests. */
import { serveFrameRequests } from '../frame-fetch.js';

serveFrameRequests();
