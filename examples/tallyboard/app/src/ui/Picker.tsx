import * as Popover from "@radix-ui/react-popover";
import { Command } from "cmdk";
import { Check } from "lucide-react";
import { createContext, use, useRef, useState, type ReactNode } from "react";
import { ignoreRestOfDoubleClick } from "./clicks.ts";

export interface Choice<T> {
  value: T;
  name: string;
  icon?: ReactNode;
  /** A query has found it by the search, so the menu does not test it again. */
  found?: boolean;
}

interface PickerProps {
  /** Says what the button does, to screen readers and in its tooltip. */
  label: string;
  className: string;
  face: ReactNode;
  /** Mounted only while the picker is open, so a menu's query costs nothing until then. */
  children: ReactNode;
}

const Close = createContext(() => {});

/** A button that opens a Menu. A long list has thousands, so until it is pressed it is nothing but a button. */
export function Picker({ label, className, face, children }: PickerProps) {
  const [open, setOpen] = useState(false);
  const button = useRef<HTMLButtonElement>(null!);
  const close = () => {
    setOpen(false);
    button.current.focus({ preventScroll: true });
  };
  return (
    <>
      <button
        type="button"
        ref={button}
        className={className}
        title={label}
        aria-label={label}
        aria-expanded={open}
        onClick={() => setOpen(!open)}
      >
        {face}
      </button>
      {open && (
        <Popover.Root open onOpenChange={setOpen}>
          <Popover.Anchor virtualRef={button} />
          <Popover.Portal>
            <Popover.Content
              className="popover"
              align="start"
              sideOffset={4}
              collisionPadding={8}
              onEscapeKeyDown={close}
              onInteractOutside={(event) => button.current.contains(event.target as Node) && event.preventDefault()}
            >
              <Close value={close}>{children}</Close>
            </Popover.Content>
          </Popover.Portal>
        </Popover.Root>
      )}
    </>
  );
}

interface MenuProps<T> {
  placeholder: string;
  choices: readonly Choice<T>[];
  chosen: readonly T[];
  onChoose(value: T): void;
  onSearch?(text: string): void;
  staysOpen?: boolean;
}

const folded = (text: string) => text.normalize("NFD").replaceAll(/\p{M}/gu, "").toLowerCase().trim();

export function Menu<T>({ placeholder, choices, chosen, onChoose, onSearch, staysOpen }: MenuProps<T>) {
  const [search, setSearch] = useState("");
  const close = use(Close);
  const type = (text: string) => {
    setSearch(text);
    onSearch?.(text);
  };
  const choose = (value: T) => {
    if (!staysOpen) {
      ignoreRestOfDoubleClick();
      close();
    }
    onChoose(value);
  };
  return (
    <Command shouldFilter={false} loop>
      <Command.Input placeholder={placeholder} value={search} onValueChange={type} />
      <Command.List>
        <Command.Empty>Nothing matches</Command.Empty>
        {choices
          .filter(({ name, found }) => found || folded(name).includes(folded(search)))
          .map((choice) => (
            <Command.Item key={String(choice.value)} value={String(choice.value)} onSelect={() => choose(choice.value)}>
              {choice.icon}
              <span className="grow clip">{choice.name}</span>
              {chosen.includes(choice.value) && <Check />}
            </Command.Item>
          ))}
      </Command.List>
    </Command>
  );
}
