/** All that Tallyboard needs of a backend: tokens, files, and the other half of its mutators. Reads never come here. */
import type { IncomingMessage, ServerResponse } from "node:http";
import { createMutatorHandler, toNodeHandler } from "@levada/server";
import { jwtVerify, SignJWT } from "jose";
import pg from "pg";
import { mutators } from "../src/data/mutators.ts";
import { schema } from "../src/data/schema.ts";
import { getFile, putFile } from "./files.ts";

export function createBackend(upstream: string, secret: string) {
  const pool = new pg.Pool({ connectionString: upstream });
  pool.on("error", (error) => console.error("an idle connection to Postgres broke:", error.message));
  const mutate = toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed" }));

  // A real app would look at its own session here. The demo believes whoever asks.
  const token = (user: string) =>
    new SignJWT({ sub: user }).setProtectedHeader({ alg: "HS256" }).setExpirationTime("1h").sign(Buffer.from(secret));

  const userOf = ({ headers }: IncomingMessage) =>
    jwtVerify(headers.authorization?.replace("Bearer ", "") ?? "", Buffer.from(secret)).then(
      ({ payload }) => payload.sub,
      () => undefined,
    );

  async function route(request: IncomingMessage, response: ServerResponse) {
    const { pathname, searchParams } = new URL(request.url!, "http://backend");
    const key = /^\/files\/([\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12})$/.exec(pathname)?.[1];
    if (key && request.method !== "PUT") return getFile(pool, key, request, response);
    if (key) {
      const user = await userOf(request);
      return user ? putFile(pool, key, user, request, response) : response.writeHead(401).end();
    }
    switch (pathname) {
      case "/mutate":
        return mutate(request, response);
      case "/token":
        return response.setHeader("now", Date.now()).end(await token(searchParams.get("user") ?? ""));
      case "/people":
        return response.end(JSON.stringify((await pool.query("SELECT id FROM demo_person")).rows.map((row) => row.id)));
      default:
        return response.writeHead(404).end();
    }
  }

  return {
    handle(request: IncomingMessage, response: ServerResponse, fail: (error: unknown) => void) {
      route(request, response).catch(fail);
    },
    close: () => void pool.end(),
  };
}
