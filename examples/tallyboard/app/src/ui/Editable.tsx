import { useState } from "react";

interface EditableProps {
  label: string;
  className: string;
  value: string;
  onSave(value: string): void;
}

/** Text that follows its row until the user types, and is saved when they leave it. Escape drops the draft. */
export function Editable({ label, className, value, onSave }: EditableProps) {
  const [draft, setDraft] = useState<string>();
  return (
    <textarea
      aria-label={label}
      className={className}
      rows={1}
      spellCheck={false}
      value={draft ?? value}
      onChange={(event) => setDraft(event.target.value.replaceAll("\n", " "))}
      onKeyDown={(event) => {
        if (event.key === "Escape") setDraft(undefined);
        if (event.key !== "Enter" || event.nativeEvent.isComposing) return;
        event.preventDefault();
        event.currentTarget.blur();
      }}
      onBlur={() => {
        if (draft?.trim() && draft !== value) onSave(draft.trim());
        setDraft(undefined);
      }}
    />
  );
}
