import { useEffect, useEffectEvent, useState } from "react";

interface EditableProps {
  label: string;
  className: string;
  value: string;
  /** The one that is called is from when the user began to type, and so has the row that they saw then. */
  onSave(value: string): void;
}

/** Text that follows its row until the user types, and is saved when they leave it or its page. Escape drops the draft. */
export function Editable({ label, className, value, onSave }: EditableProps) {
  const [draft, setDraft] = useState<{ text: string; onSave: typeof onSave }>();
  const edited = !!draft?.text.trim() && draft.text !== value;
  const save = () => {
    if (draft && edited) draft.onSave(draft.text.trim());
    setDraft(undefined);
  };
  const leave = useEffectEvent(save);
  useEffect(() => () => leave(), []);
  useEffect(() => {
    if (!edited) return;
    // A page that is closing has no time to store a write.
    const warn = (event: Event) => event.preventDefault();
    addEventListener("beforeunload", warn);
    return () => removeEventListener("beforeunload", warn);
  }, [edited]);
  return (
    <textarea
      aria-label={label}
      className={className}
      rows={1}
      spellCheck={false}
      value={draft?.text ?? value}
      onChange={(event) => setDraft({ onSave, ...draft, text: event.target.value.replaceAll("\n", " ") })}
      onKeyDown={(event) => {
        if (event.key === "Escape") setDraft(undefined);
        if (event.key !== "Enter" || event.nativeEvent.isComposing) return;
        event.preventDefault();
        event.currentTarget.blur();
      }}
      onBlur={save}
    />
  );
}
