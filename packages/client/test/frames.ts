import { inflateRawSync } from "node:zlib";

/** Returns a function that takes a socket's binary frames, and gives each frame once it is whole, decompressed. */
export function wholeFrames() {
  const parts: Buffer[] = [];
  return (data: ArrayBuffer): Buffer | undefined => {
    let frame = Buffer.from(data);
    if (frame[0] === 3) {
      parts.push(frame.subarray(2));
      if (!(frame[1]! & 1)) return undefined;
      frame = Buffer.concat(parts.splice(0));
    }
    return frame[0] === 2
      ? inflateRawSync(frame.subarray(frame.findIndex((byte, i) => i > 0 && byte < 128) + 1))
      : frame;
  };
}
