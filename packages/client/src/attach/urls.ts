/** The local URLs of files. Each is made when it is first asked for, since that may mean reading the file. */
import { attempt } from "../attempt.ts";
import { fromArray } from "../replica/bytes.ts";
import type { StoredFile } from "../storage/files.ts";
import type { Contents, Part } from "./parts.ts";
import type { Store } from "./store.ts";
import { blobOf, bytesOf } from "./upload.ts";

/** React Native cannot make a `Blob` of bytes, and shows data URLs. */
const makesBlobs = () => !!attempt(() => new Blob([new Uint8Array(1)]).size && URL.createObjectURL);

function urlOf(contents: Contents, type: string): string {
  if (!("subarray" in contents)) return URL.createObjectURL(contents.slice(0, contents.size, harmless(type)));
  if (makesBlobs()) return urlOf(new Blob([contents as Part]), type);
  return `data:${harmless(type)};base64,${btoa(fromArray(contents))}`;
}

/** The URL has the app's origin, so a file that a user opens by it must not run as a page. */
const harmless = (type: string) =>
  /^((image|audio|video)\/[\w.-]+|application\/pdf|text\/plain)(;[\w =.-]*)?$/i.test(type)
    ? type
    : "application/octet-stream";

/** `loaded` is called when a URL that was asked for is there. */
export function newUrls(loaded: () => void) {
  /** It is undefined while the file is read, or if that has failed. */
  const urls = new Map<string, string | undefined>();

  return {
    made: (key: string) => urls.get(key),

    ofContents(key: string, contents: Contents, type: string): string | undefined {
      if (!urls.get(key)) urls.set(key, urlOf(contents, type));
      return urls.get(key);
    },

    ofStored(key: string, store: Store, file: StoredFile): string | undefined {
      if (urls.has(key)) return urls.get(key);
      urls.set(key, undefined);
      (makesBlobs() ? blobOf : bytesOf)(store, file).then(
        (contents) => {
          if (!urls.has(key)) return;
          urls.set(key, urlOf(contents, file.type));
          loaded();
        },
        () => {}, // its upload will tell why
      );
      return undefined;
    },

    keepOnly(keys: { has(key: string): boolean }): void {
      for (const [key, url] of urls) {
        if (keys.has(key)) continue;
        if (url?.startsWith("blob:")) URL.revokeObjectURL(url);
        urls.delete(key);
      }
    },
  };
}
