/** For a test that listens to what a client sends: a long message comes in parts, which other messages may pass. */
export function newJoiner(): (frame: string | Uint8Array) => string | undefined {
  const decoder = new TextDecoder();
  let partial = "";
  /** Returns the message that is whole with this frame, if any. */
  return (frame) => {
    if (typeof frame === "string") return frame;
    const last = !!(frame[1]! & 1);
    const text = partial + decoder.decode(frame.subarray(2), { stream: !last });
    partial = last ? "" : text;
    return last ? text : undefined;
  };
}
