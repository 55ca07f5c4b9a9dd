/** Takes a mutator's SQL apart, so that no statement in it can end the write's transaction unnoticed. */

/** One statement, with what it does to the transaction, if anything. */
export interface Command {
  readonly text: string;
  readonly kind: "begin" | "configure" | "commit" | "rollback" | "prepare" | "savepoint" | "release" | "undo" | "other";
  /** Its words in lower case, one space apart, without comments. A quoted name keeps its case and loses its quotes. */
  readonly words: string;
  /** The last of those, which names a savepoint. */
  readonly name: string;
  /** All its words that may be names, and a star if it uses every column of a table. */
  readonly names: ReadonlySet<string>;
  /** It asks for locks: on tables, or on rows or advisory ones. */
  readonly locks?: "tables" | "other";
}

const token =
  /[ \t\n\r\f\v]+|--[^\n\r]*|\/\*|[eE]'(?:[^'\\]+|\\[^]|'')*'?|'[^']*'?|"[^"]*(?:""[^"]*)*"?|\$(?:[A-Za-z_\x80-\uffff][\w\x80-\uffff]*)?\$|[\w\x80-\uffff][\w$\x80-\uffff]*|[^]/y;

const modes =
  "(work|transaction|isolation|level|serializable|repeatable|read|(un)?committed|write|only|not|deferrable|,)";

/** What is not sent must have no further words, as after a missing semicolon. Postgres is left to refuse such a statement. */
const kinds: [RegExp, Command["kind"]][] = [
  [new RegExp(`^(begin|start transaction)( ${modes})*$`), "begin"],
  [new RegExp(`^set (local |session )?transaction( ${modes})+$`), "configure"],
  [/^(commit|end)( work| transaction)?( and( no)? chain)?(?! ?\w)/, "commit"],
  [/^rollback( work| transaction)? to /, "undo"],
  [/^(rollback|abort)( work| transaction)?( and( no)? chain)?(?! ?\w)/, "rollback"],
  [/^prepare transaction\b/, "prepare"],
  [/^savepoint /, "savepoint"],
  [/^release /, "release"],
];

/** After these, a star stands for columns. Otherwise it multiplies, or counts rows. */
const beforeColumns = /^([.,)]|select|distinct|all|returning)$/i;

/** No statement about the transaction has more words than this. */
const mostWords = 16;

/** Splits a text at its semicolons, as psql does. Empty statements are left out. */
export function split(script: string): Command[] {
  const commands: Command[] = [];
  let words: string[] = [];
  let names = new Set<string>();
  let [start, at, previous, lastText] = [0, 0, "", ""];
  let depth = 0; // of parentheses
  let atomic = 0; // of BEGIN ATOMIC, and of each CASE inside that
  let locks: Command["locks"];
  const finish = () => {
    const joined = words.join(" ");
    const kind = kinds.find(([pattern]) => pattern.test(joined))?.[1] ?? "other";
    if (words.length > 0)
      commands.push({ text: script.slice(start, at), kind, words: joined, name: words.at(-1)!, names, locks });
    [start, words, names, locks] = [at, [], new Set(), undefined];
  };
  for (const [text, end] of tokensOf(script)) {
    at = end;
    const word = text[0] === '"' ? text.slice(1, -1) : text.toLowerCase();
    if (text === ";" && depth <= 0 && atomic === 0) finish();
    else if (words.length < mostWords) words.push(word);
    if (text !== "*" || beforeColumns.test(lastText)) names.add(word.replaceAll('""', '"'));
    lastText = text;

    if (/^pg_(try_)?advisory_(xact_)?lock/.test(word)) locks = "other";
    if (text[0] === '"') continue;
    if (word === "lock" && words.length === 1) locks = "tables";
    if (previous === "for" && /^(update|share|no|key)$/.test(word)) locks = "other";
    if (word === "(") depth++;
    else if (word === ")") depth--;
    else if (atomic > 0 ? word === "case" : word === "atomic" && previous === "begin" && words[0] === "create")
      atomic++;
    else if (atomic > 0 && word === "end") atomic--;
    previous = word;
  }
  at = script.length;
  finish();
  return commands;
}

/** Gives each token but spaces and comments, with its end. */
function* tokensOf(script: string): Generator<[text: string, end: number]> {
  for (let at = 0; at < script.length;) {
    token.lastIndex = at;
    const [text] = token.exec(script)!;
    at = endOf(text, script, token.lastIndex);
    if (!/^([ \t\n\r\f\v]|--|\/\*)/.test(text)) yield [text, at];
  }
}

/** Returns where a token ends, given where its match does. The two differ for a comment and for a dollar quote. */
function endOf(text: string, script: string, at: number): number {
  if (text.length > 1 && text[0] === "$") {
    const end = script.indexOf(text, at);
    return end < 0 ? script.length : end + text.length;
  }
  const edge = /\/\*|\*\//g;
  edge.lastIndex = at;
  for (let open = text === "/*" ? 1 : 0; open > 0; at = edge.lastIndex) {
    const found = edge.exec(script);
    if (!found) return script.length;
    open += found[0] === "/*" ? 1 : -1;
  }
  return at;
}
