import { answersTo } from "./corpus.ts";

Object.assign(globalThis, { answersTo });
