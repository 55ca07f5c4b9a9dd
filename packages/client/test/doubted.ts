/** A write that was committed and not reported, in a table that outlives the ledger. */
import { expect } from "vitest";
import { WebSocket } from "ws";
import { faultyDisk } from "./disk.ts";
import { startWorld } from "./world.ts";

const other = "CREATE TABLE other (id int PRIMARY KEY)";

/** `alter` gives what the node gets for each frame that has a doubt. */
export async function startDevice(alter: (frame: string) => string | undefined) {
  const { rig, connect } = await startWorld(`CREATE TABLE memo (id serial PRIMARY KEY, name text); ${other}`, [
    "memo",
    "other",
  ]);
  const disk = faultyDisk(false, () => false);
  const network = { deaf: false, restored: false, doubts: 0 };
  class Socket extends WebSocket {
    override send(frame: string) {
      network.deaf ||= frame.includes('"once"') && !network.restored;
      if (!frame.includes('"doubt"')) return super.send(frame);
      network.doubts++;
      const altered = alter(frame);
      if (altered) super.send(altered);
    }
    override emit(event: string, ...args: unknown[]) {
      return !(network.deaf && event === "message") && super.emit(event, ...args);
    }
  }
  const saved = () => rig.saved("SELECT name FROM memo UNION ALL SELECT 'other' FROM other");

  /** The restore takes back the ledger and `other`, and leaves `memo`. */
  async function restoreBehind(client: { setOffline(offline: boolean): void }) {
    await expect.poll(saved).toEqual(["once", "other"]);
    client.setOffline(true);
    await rig.sql(
      `DROP TABLE other; ${other}; DELETE FROM levada.ledger; DELETE FROM levada.origin; UPDATE levada.seal SET ledger = 0`,
    );
    await rig.ask({ do: "levada resume" });
    await connect().catchUp(); // the node has followed the restore
    [network.deaf, network.restored] = [false, true];
    client.setOffline(false);
  }
  return { connect, Socket, network, saved, restoreBehind, storage: () => disk.driver(() => false) };
}

export const writeBoth = (client: any) => [client.insert("memo", { name: "once" }), client.insert("other", { id: 1 })];
