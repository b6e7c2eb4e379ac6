// The service worker, which lets the wallet page open offline. It never handles a request to a gateway.

declare const self: ServiceWorkerGlobalScope;
/** The files of this build, each with a hash in its name. build.js defines it. */
declare const ASSET_PATHS: string[];

/** After this time a stored copy of a document replaces the server's response. */
const documentTimeoutMs = 4000;
const cachePrefix = "nalora-wallet ";
const cacheName = cachePrefix + ASSET_PATHS.join(" ");

const resolvePath = (path: string) => new URL(path, self.registration.scope).href;
const assetUrls = ASSET_PATHS.map(resolvePath);
const documentUrls = ["./", "network.json"].map(resolvePath);

/** Prefers the server, so that a new release or another network takes effect at once. */
async function fetchDocument(request: Request, url: string): Promise<Response> {
  const cache = await caches.open(cacheName);
  const fetched = fetch(request).then((response) => {
    if (response.ok) {
      void cache.put(url, response.clone());
    }
    return response;
  });
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, documentTimeoutMs));
  const response = await Promise.race([fetched.catch(() => undefined), timeout]);
  return response?.ok ? response : ((await cache.match(url, { ignoreVary: true })) ?? fetched);
}

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(cacheName).then((cache) => cache.addAll([...documentUrls, ...assetUrls])).then(() => self.skipWaiting()));
});

self.addEventListener("activate", (event) => {
  const isObsolete = (name: string) => name.startsWith(cachePrefix) && name !== cacheName;
  event.waitUntil(caches.keys().then((names) => Promise.all(names.filter(isObsolete).map((name) => caches.delete(name)))));
});

self.addEventListener("fetch", (event) => {
  const [url] = event.request.url.split(/[?#]/);
  if (documentUrls.includes(url)) {
    event.respondWith(fetchDocument(event.request, url));
  } else if (assetUrls.includes(url)) {
    event.respondWith(caches.match(url, { ignoreVary: true }).then((cached) => cached ?? fetch(event.request)));
  }
});
