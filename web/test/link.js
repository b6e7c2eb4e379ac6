// A mobile link between Chromium and the loopback servers of a test: a SOCKS 5 proxy that delays and limits every connection.

import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {import("node:net").Socket} Socket */

const packetBytes = 1460;

export class Link {
  roundTripMs = 0;
  /** Of the downlink, which all connections share. */
  bitsPerSecond = Infinity;
  /** The share of packets that arrive one retransmission timeout late. */
  lossRate = 0;
  /** All connections are reset once this many bytes have been downloaded. */
  byteLimit = Infinity;
  downloadedBytes = 0;
  preflightCount = 0;
  #idleAt = 0;
  #randomState = 1;
  #server = createServer((socket) => void this.#serveConnection(socket).catch(() => socket.destroy())).unref();

  /** Returns the browser's proxy option. */
  async start() {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return { server: `socks5://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (this.#server.address()).port}`, bypass: "<-loopback>" };
  }

  /** @param {Socket} client */
  async #serveConnection(client) {
    client.setNoDelay().on("error", () => {});
    await once(client, "data");
    client.write(Uint8Array.of(5, 0));
    const [request] = await once(client, "data");
    if (request.subarray(5, -2).toString() !== "127.0.0.1") {
      throw new Error("the link reaches only 127.0.0.1");
    }
    await sleep(this.roundTripMs + this.#drawLossDelay() + this.#drawLossDelay()); // The TCP handshake.
    const server = connect({ host: "127.0.0.1", port: request.readUInt16BE(request.length - 2), noDelay: true }).on("error", () => client.destroy());
    client.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    await Promise.all([this.#forwardBytes(client, server, false), this.#forwardBytes(server, client, true)]).finally(() => server.destroy());
  }

  /** A seeded Lehmer generator decides. TCP waits at least 1 s, and about two round trips, before it retransmits. */
  #drawLossDelay() {
    this.#randomState = (this.#randomState * 48_271) % 0x7fffffff;
    return this.#randomState / 0x7fffffff < this.lossRate ? Math.max(1000, 2 * this.roundTripMs) : 0;
  }

  /** @type {(source: Socket, target: Socket, isDownlink: boolean) => Promise<void>} */
  async #forwardBytes(source, target, isDownlink) {
    let delivered = Promise.resolve();
    const deliver = (/** @type {() => unknown} */ action) => {
      const arrival = sleep(this.roundTripMs / 2 + this.#drawLossDelay(), undefined, { ref: false });
      delivered = Promise.all([delivered, arrival]).then(() => void action());
    };
    for await (const chunk of source) {
      this.preflightCount += Number(chunk.subarray(0, 8).toString() === "OPTIONS ");
      for (let offset = 0; offset < chunk.length; offset += packetBytes) {
        const packet = chunk.subarray(offset, offset + packetBytes);
        if (isDownlink) {
          await this.#transmitPacket(packet.length);
        }
        deliver(() => target.write(packet));
      }
    }
    deliver(() => target.end());
    await delivered;
  }

  /** Resolves when the downlink has carried a packet. @param {number} byteCount */
  async #transmitPacket(byteCount) {
    if (this.downloadedBytes >= this.byteLimit) {
      throw new Error("the link is down");
    }
    this.downloadedBytes += byteCount;
    const timerSlackMs = 2; // A late timer must not leave the link idle.
    this.#idleAt = Math.max(this.#idleAt, performance.now() - timerSlackMs) + (byteCount * 8000) / this.bitsPerSecond;
    if (this.#idleAt > performance.now()) {
      await sleep(this.#idleAt - performance.now());
    }
  }
}
