/** A network that a test can cut: a SOCKS5 proxy, through which a browser sends everything, its service workers' requests too. */
import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";

export async function startNetwork() {
  const sockets = new Set<Socket>();
  let up = true;
  const server = createServer((browser) => {
    if (!up) return browser.destroy();
    sockets.add(browser.on("error", () => {}).on("close", () => sockets.delete(browser)));
    // The browser greets, and then names a destination, which ends with its port. All of ours are on loopback.
    browser.once("data", () => {
      browser.write(Uint8Array.of(5, 0));
      browser.once("data", (destination) => {
        const peer = connect(destination.readUInt16BE(destination.length - 2), "127.0.0.1");
        browser.on("close", () => peer.destroy()).write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
        browser.pipe(peer.on("error", () => browser.destroy())).pipe(browser);
      });
    });
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const cut = () => {
    up = false;
    for (const socket of sockets) socket.destroy();
  };
  const { port } = server.address() as AddressInfo;
  return {
    proxy: { server: `socks5://127.0.0.1:${port}` },
    firefoxPreferences: {
      "network.proxy.type": 1,
      "network.proxy.socks": "127.0.0.1",
      "network.proxy.socks_port": port,
      "network.proxy.allow_hijacking_localhost": true,
      "network.proxy.failover_direct": false,
    },
    cut,
    heal: () => void (up = true),
    close: () => void (cut(), server.close()),
  };
}
