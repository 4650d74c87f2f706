/** The dedicated worker of the credentialless frame. */
import { serveFrameRequests } from '../frame-fetch.js';

serveFrameRequests();
