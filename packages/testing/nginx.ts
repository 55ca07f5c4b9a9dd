/** A real nginx in front of some nodes. */
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { expect } from "vitest";
import { freePort, root } from "./dev.ts";
import { scratchFolder } from "./examples.ts";

/** The lines that a default configuration lacks, and without which it refuses WebSockets. */
export const PASS_UPGRADES =
  "proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $connection_upgrade;";

/** It sends each request to the next node. `location` has further directives. */
export async function startNginx(nodes: readonly string[], location = "") {
  const program = execFileSync(`${root}scripts/program.sh`, ["nginx"], { encoding: "utf8" }).trim();
  const { path, remove } = await scratchFolder();
  const address = `127.0.0.1:${await freePort()}`;
  const configure = (location: string, mark: string) =>
    writeFile(
      `${path}/nginx.conf`,
      `daemon off; pid nginx.pid; user ${process.getuid!() === 0 ? "root" : "nobody"}; events {}
      http {
        ${["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${kind};`).join(" ")}
        access_log access.log;
        map $http_upgrade $connection_upgrade { default upgrade; '' ''; }
        upstream levada { ${nodes.map((node) => `server ${node};`).join(" ")} }
        server {
          listen ${address};
          location = /mark { return 200 ${mark}; }
          location /sync { proxy_pass http://levada; ${location} }
        }
      }`,
    );
  const mark = () =>
    fetch(`http://${address}/mark`, { headers: { connection: "close" } }).then(
      (response) => response.text(),
      () => "",
    );
  await configure(location, "first");
  const child = spawn(program, ["-p", path, "-c", "nginx.conf", "-e", "error.log"], { stdio: "ignore" });
  await expect.poll(mark).toBe("first");
  return {
    address,
    log: () => readFile(`${path}/access.log`, "utf8"),
    async reload(location: string) {
      await configure(location, "next");
      child.kill("SIGHUP");
      await expect.poll(mark).toBe("next");
    },
    async stop() {
      child.kill("SIGTERM");
      await once(child, "exit");
      await remove();
    },
  };
}
