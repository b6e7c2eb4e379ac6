"use strict";
var define_ASSET_PATHS_default = ["dist/nalora-7a69fdf42e265b22.wasm.xz", "dist/page-IJWEAZRK.js", "dist/page-DDTIUDC2.css"];
const documentTimeoutMs = 4e3;
const cachePrefix = "nalora-wallet ";
const cacheName = cachePrefix + define_ASSET_PATHS_default.join(" ");
const resolvePath = (path) => new URL(path, self.registration.scope).href;
const assetUrls = define_ASSET_PATHS_default.map(resolvePath);
const documentUrls = ["./", "network.json"].map(resolvePath);
async function fetchDocument(request, url) {
  const cache = await caches.open(cacheName);
  const fetched = fetch(request).then((response2) => {
    if (response2.ok) {
      void cache.put(url, response2.clone());
    }
    return response2;
  });
  const timeout = new Promise((resolve) => setTimeout(resolve, documentTimeoutMs));
  const response = await Promise.race([fetched.catch(() => void 0), timeout]);
  return response?.ok ? response : await cache.match(url, { ignoreVary: true }) ?? fetched;
}
self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(cacheName).then((cache) => cache.addAll([...documentUrls, ...assetUrls])).then(() => self.skipWaiting()));
});
self.addEventListener("activate", (event) => {
  const isObsolete = (name) => name.startsWith(cachePrefix) && name !== cacheName;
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
