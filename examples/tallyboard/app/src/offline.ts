/** Starts the service worker in public/offline.js. The page has the attribute `data-offline-ready` once it would load offline. */
export async function keepForOffline(): Promise<void> {
  const workers = navigator.serviceWorker;
  if (!workers) return; // they need HTTPS or localhost
  const markReady = () => document.documentElement.toggleAttribute("data-offline-ready", true);
  if (workers.controller) return void markReady();
  await workers.register("/offline.js");
  const { active } = await workers.ready;
  workers.onmessage = markReady;
  active!.postMessage(performance.getEntriesByType("resource").map(({ name }) => name));
}
