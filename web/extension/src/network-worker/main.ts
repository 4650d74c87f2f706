/** The dedicated worker of the credentialless frame. */
import { serveFrameChannels } from '../frame-fetch.js';

serveFrameChannels();
