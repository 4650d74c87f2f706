/** The background worker: the only part of the extension that uses the network. */
import {
  decodeCompactConfig,
  type FetchFunction,
  FinchpostClient,
  getErrorMessage,
  LookupError,
  readSystemTimeZone,
  StorageError,
  WorkerStateStore,
} from '@finchpost/client';
import { FrameChannel } from '../frame-fetch.js';
import {
  broadcastNotification,
  type Diagnostics,
  type LookupRequest,
  type Revalidation,
  serializeRecords,
  type SiteAnswer,
  type SiteFailure,
  type WorkerRequest,
} from '../messages.js';
import {
  consentVersion,
  getSiteHiddenSetting,
  hasCurrentConsent,
  hasValidChoice,
  installedTimeZone,
  type LookupMode,
  lookupMode,
} from '../settings.js';
import { extractHost } from '../site-resolution.js';
import { AnswerCache } from './answer-cache.js';
import { DiagnosticsLog } from './diagnostics-log.js';
import { DomainVersions } from './domain-versions.js';
import { loadEncapsulation, loadGateways } from './encapsulation-loader.js';
import { openClockDocument, readExternalClocks } from './external-clocks.js';
import {
  addLogCheckListener,
  hasLogConflict,
  LOG_CHECK_OPTIONS,
  updateToolbarMark,
} from './log-check.js';
import { LookupRegistry } from './lookup-registry.js';
import { createPrivateFetch, type HeaderListener } from './private-fetch.js';
import { sessionStore } from './session-store.js';
import { listCandidateHosts, lookupSite } from './site-lookup.js';
import { ConsentRequiredError } from './site-steps.js';

/**
 * Firefox's CORS requests carry `Origin: moz-extension://UUID`, which identifies the installation.
 * In same-origin mode it reaches the hosts that the content script may run on without that header,
 * and sends nothing at all if the user has revoked that access.
 */
const fetchWithoutOrigin: FetchFunction = (url, init) =>
  fetch(url, { ...init, mode: 'same-origin' });
const frameChannel = TARGET_BROWSER === 'firefox' ? undefined : new FrameChannel(openClockDocument);

/** Firefox stores an `Alt-Svc` on disk, also from a redirect, whose headers `fetch` does not expose. */
function addHeaderListener(listener: HeaderListener): void {
  if (TARGET_BROWSER !== 'firefox') return;
  chrome.webRequest.onHeadersReceived.addListener(
    (details: chrome.webRequest.OnHeadersReceivedDetails & { originUrl?: string }) => {
      const { url, originUrl, responseHeaders = [] } = details;
      if (originUrl?.startsWith(chrome.runtime.getURL('')))
        listener(
          url,
          responseHeaders.map(({ name, value = '' }) => [name, value]),
        );
      return undefined;
    },
    { urls: ['<all_urls>'], types: ['xmlhttprequest'], tabId: chrome.tabs.TAB_ID_NONE },
    ['responseHeaders'],
  );
}

const answerCache = new AnswerCache();
const scoreCache = new AnswerCache(undefined, true);
const domainVersions = new DomainVersions();
const lookups = new LookupRegistry(isLookupAllowed);
const log = new DiagnosticsLog();
let currentMode = lookupMode.readValue();
/** An earlier disclosure allows the lookups of hosts, but names neither sellers' ids nor filters. */
let isConsentCurrent = hasCurrentConsent();
let lastClockFailureMs = -Infinity;
let mayHavePrivateClient = false;
let pendingClient: Promise<FinchpostClient> | undefined;

async function hasConsent(): Promise<boolean> {
  return (await currentMode) !== 'off';
}

async function isPrivateMode(): Promise<boolean> {
  return (await currentMode) === 'private';
}

/** A badge may have missed a change of the settings, so the worker checks them too. */
async function isLookupAllowed({ host, badgeMode }: LookupRequest): Promise<boolean> {
  if (badgeMode === undefined) return hasConsent();
  return !(await getSiteHiddenSetting(host).readValue()) && badgeMode === (await currentMode);
}

async function connectFrame(): Promise<void> {
  if (await hasConsent()) await frameChannel?.connectFrame();
}

async function openClient(): Promise<FinchpostClient> {
  connectFrame().catch(() => undefined); // A request tries again, and reports the error.
  const config = decodeCompactConfig(COMPACT_CONFIG);
  const store = new WorkerStateStore(STATE_DATABASE_NAME);
  const originUrls = config.origins.map(({ url }) => url);
  mayHavePrivateClient = true;
  const privateLookups = isPrivateMode().then(async (isPrivate) => {
    mayHavePrivateClient = isPrivate;
    if (isPrivate) Object.assign(config, { gateways: await loadGateways() });
    return isPrivate;
  });
  const client: FinchpostClient = await FinchpostClient.openValidated(config, {
    store,
    sessionStore,
    readExternalClocks,
    readTimeZone: () => installedTimeZone.readValue(),
    privateLookups,
    minTimeSource: config.shields?.length ? 'delegated_proof' : 'stored_proof',
    fetch: createPrivateFetch({
      fetch: frameChannel?.fetch ?? fetchWithoutOrigin,
      store,
      hasConsent,
      isPrivateMode,
      originUrls,
      addHeaderListener,
    }),
    onAttemptFailure: (failure) => {
      if (failure.reason === 'clock') lastClockFailureMs = performance.now();
      log.recordFailure(failure);
    },
    onTrustChange: () => {
      void broadcastNotification({ type: 'trust-change' });
      void updateToolbarMark(client);
    },
    ...LOG_CHECK_OPTIONS,
  });
  domainVersions.defaultVersion = client.getStatus().floorVersion ?? 0n;
  return client;
}

function getClient(): Promise<FinchpostClient> {
  pendingClient ??= openClient().catch((error: unknown) => {
    pendingClient = undefined;
    throw error;
  });
  return pendingClient;
}

async function handleLookup(request: LookupRequest): Promise<SiteAnswer | SiteFailure> {
  const { host, page, path, viewId } = request;
  const startMs = performance.now();
  prepareLookup();
  try {
    const result = await lookups.runLookup(request, async (signal) => {
      const [client, isCurrent] = await Promise.all([getClient(), isConsentCurrent]);
      if (page?.filter && !isCurrent) throw new ConsentRequiredError('the lookup has a filter');
      const cache = request.isScoreOnly ? scoreCache : answerCache;
      return page
        ? lookupSite(client, host, page, signal, path, false, isCurrent)
        : cache.getAnswer(client, host, signal, path, isCurrent);
    });
    if (!result) return { kind: 'unavailable', cause: 'consent' };
    const { answer, metadata } = result;
    domainVersions.recordVersion(host, metadata.version);
    if (answer.resolution)
      domainVersions.recordVersion(extractHost(answer.company), metadata.version);
    // After the reply, which would wait behind these calls in the browser process.
    setTimeout(() => {
      log.recordAnswer(metadata);
      if (request.supersededRecords === serializeRecords(answer)) return;
      const { keyEpoch, version } = answer;
      const candidateHosts = [...new Set([...listCandidateHosts(host), answer.company])];
      void broadcastNotification({ type: 'answer', viewId, candidateHosts, keyEpoch, version });
    });
    return (await hasLogConflict(await getClient())) ? { ...answer, hasLogConflict: true } : answer;
  } catch (error) {
    log.recordError(getErrorMessage(error));
    return { kind: 'unavailable', cause: await getFailureCause(error, startMs) };
  }
}

async function handleRevalidation({ keyEpoch, version, host }: Revalidation): Promise<boolean> {
  const client = await getClient().catch(() => undefined);
  if (!client?.isKeyEpochCurrent(BigInt(keyEpoch))) return false;
  // The view's answer may predate the conflict, and so lack its warning.
  if (await hasLogConflict(client)) return false;
  if (BigInt(version) >= (client.getStatus().floorVersion ?? 0n)) return true;
  return host !== undefined && BigInt(version) >= domainVersions.getVersion(host);
}

async function getFailureCause(error: unknown, startMs: number): Promise<SiteFailure['cause']> {
  if (error instanceof StorageError) return 'storage';
  if (error instanceof ConsentRequiredError) return 'disclosure';
  const hasTimedOut = error instanceof DOMException && error.name === 'TimeoutError';
  if (!(error instanceof LookupError || hasTimedOut)) return 'extension';
  if (lastClockFailureMs >= startMs) return 'clock';
  const lacksAccess =
    TARGET_BROWSER === 'firefox' &&
    !(await chrome.permissions.contains({ origins: ['https://*/*'] }));
  return lacksAccess ? 'permission' : 'network';
}

/** No answer is shown before the device has had a time proof. A lookup retries if this fails. */
async function obtainFirstProof(): Promise<void> {
  try {
    await openClockDocument();
    await (await getClient()).synchronizeTime();
  } catch (error) {
    log.recordError(getErrorMessage(error));
  }
}

/** Loads the state while the page is on its way. It reads no URL and sends nothing. */
function prepareLookup(): void {
  getClient().catch(() => undefined); // The lookup tries again, and reports the error.
}

/** While the listener is registered, each navigation of a tab starts the worker. */
function setStartOnNavigation(mode: LookupMode): void {
  const event = chrome.webNavigation.onBeforeNavigate;
  if (mode === 'automatic' || mode === 'private')
    event.addListener(prepareLookup, { url: [{ schemes: ['http', 'https'] }] });
  else event.removeListener(prepareLookup);
}

async function handleDiagnostics(): Promise<Diagnostics> {
  const entries = await log.readEntries();
  try {
    const { networkId, keyEpoch, floorVersion, region, mirrors } = (await getClient()).getStatus();
    const status = {
      networkId,
      keyEpoch: String(keyEpoch),
      floorVersion: floorVersion?.toString(),
      region,
      mirrorCount: mirrors.length,
      log: await (await getClient()).getLogStatus(),
    };
    return { ...entries, status };
  } catch (error) {
    return { ...entries, lastError: getErrorMessage(error) };
  }
}

async function handleRequest(
  request: WorkerRequest,
  sender: chrome.runtime.MessageSender,
): Promise<unknown> {
  switch (request.type) {
    case 'lookup':
      return handleLookup(request);
    case 'cancel':
      lookups.cancelLookups(request.viewId);
      return undefined;
    case 'revalidate':
      return handleRevalidation(request);
    case 'tab-loading':
      return sender.tab?.status === 'loading';
    case 'diagnostics':
      return handleDiagnostics();
  }
}

chrome.runtime.onMessage.addListener((request: WorkerRequest, sender, sendResponse) => {
  void handleRequest(request, sender).then(sendResponse);
  return true; // Keeps the channel open for the asynchronous response.
});

// A listener receives the event that started the worker only if it is registered at once.
addLogCheckListener(getClient);
setStartOnNavigation('automatic');
void currentMode.then(setStartOnNavigation);

lookupMode.addChangeListener((mode) => {
  setStartOnNavigation(mode);
  // A client is private or direct for its whole life.
  if (pendingClient && (mode === 'private' || mayHavePrivateClient)) {
    void pendingClient.then((client) => client.close()).catch(() => undefined);
    pendingClient = undefined;
  }
  currentMode = Promise.resolve(mode);
  if (mode !== 'off') void obtainFirstProof();
});

consentVersion.addChangeListener(() => {
  isConsentCurrent = hasCurrentConsent();
});
chrome.storage.local.onChanged.addListener(() => lookups.cancelForbiddenLookups());

self.addEventListener('install', () => void loadEncapsulation());

// Also after an update from a release that did not ask, or whose disclosure was another.
chrome.runtime.onInstalled.addListener(() => {
  void installedTimeZone.writeValue(readSystemTimeZone());
  void hasValidChoice().then(async (isValid) => {
    if (!isValid) await chrome.runtime.openOptionsPage();
  });
});
