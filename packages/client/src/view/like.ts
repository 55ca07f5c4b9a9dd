import { malformed } from "../query/ast.ts";

/** Compiles a pattern. The pieces between its `%` are found one after another, so nothing ever backtracks. */
export function like(pattern: string): (text: string) => boolean {
  const pieces = [""];
  for (const [token] of pattern.matchAll(/\\?./gsu)) {
    if (token === "\\") throw malformed();
    if (token === "%") pieces.push("");
    else pieces[pieces.length - 1] += token === "_" ? "." : `\\u{${[...token].pop()!.codePointAt(0)!.toString(16)}}`;
  }
  if (pieces.length > 1 && !pieces.at(-1)) pieces.pop();
  else pieces[pieces.length - 1] += "$";
  const counted = (piece: string) => piece.replace(/\.+/g, (dots) => `.{${dots.length}}`); // a long run would not compile
  const finders = pieces.flatMap((piece, i) => (piece ? new RegExp(counted(piece), i === 0 ? "suy" : "sug") : []));
  return (text) => {
    let at = 0;
    return finders.every((finder) => {
      finder.lastIndex = at;
      const found = finder.test(text);
      at = finder.lastIndex;
      return found;
    });
  };
}
