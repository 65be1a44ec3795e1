/** The kept connections to each URL. Behind a balancer, each stays at its node when that fails. */

import http from "node:http";
import https from "node:https";

/** A node that refuses much must not also get a handshake for each refusal. */
const RENEWAL_GAP_MS = 1000;
/** As Node's global agents have it. The time-out closes only idle connections. */
const KEPT = { keepAlive: true, timeout: 5000 };

export class Connections {
  readonly #agents = new Map<string, http.Agent>();
  readonly #renewed = new Map<string, number>();

  to(url: string): http.Agent {
    // The program may have given the global agent its authorities.
    const open = () =>
      url.startsWith("https:")
        ? new https.Agent({ ...https.globalAgent.options, ...KEPT })
        : new http.Agent(KEPT);
    const agent = this.#agents.get(url) ?? open();
    this.#agents.set(url, agent);
    return agent;
  }

  /** Has later requests take new connections. The old ones close once they have been idle. */
  renew(url: string): void {
    if (performance.now() < (this.#renewed.get(url) ?? -Infinity) + RENEWAL_GAP_MS) return;
    this.#renewed.set(url, performance.now());
    this.#agents.delete(url);
  }
}
