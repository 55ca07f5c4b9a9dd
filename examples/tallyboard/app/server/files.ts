/** Keeps attached files in Postgres, which the demo has at hand. Whoever has a file's random key may read it, for as long as an attachment has that key. */
import type { IncomingMessage, ServerResponse } from "node:http";
import { buffer } from "node:stream/consumers";
import type { Pool } from "pg";
import { isPicture } from "../src/data/schema.ts";

const MAX_MB = 60;

export async function putFile(
  pool: Pool,
  key: string,
  user: string,
  request: IncomingMessage,
  response: ServerResponse,
) {
  if (!(Number(request.headers["content-length"]) <= MAX_MB * 1e6)) {
    // A browser that is still sending would not read the answer.
    return request.resume().once("end", () => response.writeHead(413).end(`A file may have ${MAX_MB} MB.`));
  }
  const contents = await buffer(request).catch(() => {});
  if (!contents) return response.end(); // the device has called it off, or lost its network
  // An upload may come twice. The first stays, so a file never changes.
  const { rows } = await pool.query(
    `INSERT INTO stored_file VALUES ($1, $2, $3, $4) ON CONFLICT (key) DO UPDATE SET key = $1
     RETURNING owner_id = $2 AS own`,
    [key, user, request.headers["content-type"] ?? "", contents],
  );
  return rows[0].own ? response.writeHead(204).end() : response.writeHead(403).end("That is another user's file.");
}

export async function getFile(pool: Pool, key: string, request: IncomingMessage, response: ServerResponse) {
  const attached = "EXISTS (SELECT FROM attachment WHERE file = key)";
  const [file] = (await pool.query(`SELECT type, contents FROM stored_file WHERE key = $1 AND ${attached}`, [key]))
    .rows;
  if (!file) return response.writeHead(404).end();
  // A user's file must never run as a page of this site.
  const type = isPicture(file.type) ? file.type : "application/octet-stream";
  // A file never changes, but a browser must ask whether it is still there.
  const etag = `"${key}"`;
  const headers = { "x-content-type-options": "nosniff", "cache-control": "private, no-cache", etag };
  if (request.headers["if-none-match"] === etag) return response.writeHead(304, headers).end();
  return response.writeHead(200, { ...headers, "content-type": type }).end(file.contents);
}
