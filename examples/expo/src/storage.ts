// On the web that is IndexedDB. On a phone, Metro takes storage.native.ts in this file's place.
export const storage = "device";
