import { runCommand } from './test-cluster.js';

/** Returns a key and its self-signed certificate. */
export function createCertificate(name: string): Promise<string> {
  const opensslArguments = `req -x509 -newkey ed25519 -nodes -keyout - -subj /CN=${name} -addext subjectAltName=IP:127.0.0.1`;
  return runCommand('openssl', opensslArguments.split(' '));
}
