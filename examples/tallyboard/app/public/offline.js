/**
 * A service worker that lets the page itself load with no network. Levada keeps the data; this keeps the code. It asks
 * the network first, so nobody is left on an old version, and it works under Vite's development server as in a build.
 */
const CACHE = "tallyboard";

/** Tokens and other answers of the backend belong to one user, so they are never kept. */
const isOurs = (url) => url.startsWith(`${location.origin}/`) && !url.startsWith(`${location.origin}/api/`);

async function networkFirst(event) {
  // Every route of the app is the same page.
  const key = event.request.mode === "navigate" ? "/" : event.request;
  const cache = await caches.open(CACHE);
  try {
    const response = await fetch(event.request);
    const isPage = response.headers.get("content-type")?.startsWith("text/html");
    if (response.ok && (key !== "/" || isPage)) event.waitUntil(cache.put(key, response.clone()));
    return response;
  } catch {
    return (await cache.match(key, { ignoreVary: true })) ?? Response.error();
  }
}

addEventListener("fetch", (event) => {
  if (event.request.method === "GET" && isOurs(event.request.url)) event.respondWith(networkFirst(event));
});

addEventListener("activate", (event) => event.waitUntil(clients.claim()));

// The first visit loaded its files before this worker existed, so the page sends their addresses.
addEventListener("message", (event) => {
  const keep = (cache) => Promise.allSettled(["/", ...event.data.filter(isOurs)].map((url) => cache.add(url)));
  event.waitUntil(
    caches
      .open(CACHE)
      .then(keep)
      .then(() => event.source.postMessage("kept")),
  );
});
