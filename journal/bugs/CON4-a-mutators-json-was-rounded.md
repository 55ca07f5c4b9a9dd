# CON4. Dart and Kotlin rounded the numbers in a mutator's JSON

**Found by.** An independent tester of connectors.

**How it showed.** A `Json` with `12345678901234567890` was passed to a mutator, and saved with `12345678901234567000`.

**Cause.** The arguments were made of the decoded value, and not of the text.

**Fix.** The text is sent, with only the names that look like tags escaped.

**Tests.** `callsMutators`, in `TestPhoneInDart` and `TestPhoneInKotlin`.

**Cost.** None. A long number that a mutator returns still comes as `{$number: DIGITS}`, which has every digit.
