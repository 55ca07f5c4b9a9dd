/** Room that a device takes once it has a queue, and gives back when it is full, to store what sending that queue needs. */
import type { DeviceStorage } from "./device.ts";

const RESERVE_BYTES = 128 << 10;
/** Its key in `meta` is a number, since a driver deletes only by number. */
const KEY = 1;

export class Reserve {
  readonly #device: DeviceStorage;
  #tried = false;

  constructor(device: DeviceStorage) {
    this.#device = device;
  }

  async take(): Promise<void> {
    if (this.#tried) return;
    this.#tried = true;
    await this.#device
      .run("write", async (tx) => {
        if ((await tx.range("meta", KEY - 1, KEY)).length > 0) return;
        let noise = ""; // browsers compress what they store
        while (noise.length < RESERVE_BYTES) noise += Math.random().toString(36);
        tx.put("meta", KEY, noise);
      })
      .catch(() => {});
  }

  /** It is taken again at the next load, so that the room is left to the queue. */
  release(): Promise<void> {
    this.#tried = true;
    return this.#device.delete((tx) => tx.delete("meta", KEY - 1, KEY));
  }
}
