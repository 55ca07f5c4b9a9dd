import react from "@vitejs/plugin-react";
import { defineConfig, type Plugin } from "vite";
import { createBackend } from "./server/backend.ts";

const { LEVADA_ADDRS: addrs, LEVADA_UPSTREAM: upstream, LEVADA_SECRET: secret } = process.env;
if (!addrs || !upstream || !secret) throw new Error("Tallyboard runs beside levada demo: start both with make dev");

const backend: Plugin = {
  name: "tallyboard-backend",
  configureServer(server) {
    const { handle, close } = createBackend(upstream, secret);
    server.middlewares.use("/api", handle);
    server.httpServer?.once("close", close);
    server.printUrls = () => console.log(`\n  Tallyboard is at ${server.resolvedUrls?.local[0]}\n`);
  },
};

export default defineConfig({
  plugins: [react(), backend],
  define: { LEVADA_ADDRS: JSON.stringify(addrs.split(",")) },
  server: { host: "127.0.0.1", strictPort: true },
  // Servers that start together, as the tests' do, would replace each other's bundled dependencies.
  cacheDir: process.env.VITE_CACHE_DIR,
  clearScreen: false,
  logLevel: "warn",
});
