-- The transactions that an ORM opens inside a mutator take turns on one connection, each with its own settings. Deferred triggers
-- run in the order of their rows. So a row of levada.turn at each change of turn has the commit exchange the settings in the same
-- places. No row outlives its statement.
--
-- Before the commit, @levada/server sets levada.turns. Each of its lines has a transaction's number, a tab, and a JSON array of
-- names with values. Number 0 stands for the mutator, and for every transaction without a line.
CREATE UNLOGGED TABLE IF NOT EXISTS levada.turn (number int NOT NULL);

-- mark_turn returns the id of the command that made the row. It uses up that id and the next.
CREATE OR REPLACE FUNCTION levada.mark_turn(number int) RETURNS int8 LANGUAGE plpgsql AS $$
DECLARE
  place   tid;
  command int8;
BEGIN
  SET CONSTRAINTS levada.turn_begins, levada.turn_repeats DEFERRED;
  INSERT INTO levada.turn VALUES (mark_turn.number) RETURNING ctid, cmin::text INTO place, command;
  DELETE FROM levada.turn WHERE ctid = place;
  RETURN command;
END $$;

-- A trigger's writes may queue further triggers, behind all the others. So each mark is queued again, until all the marks, which
-- levada.marks counts, have come round with no other write between them.
CREATE OR REPLACE FUNCTION levada.repeat_turn() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  run     CONSTANT int8[] := coalesce(nullif(current_setting('levada.quiet', true), ''), '{0,0}'); -- of marks, by their commands
  command int8;
BEGIN
  IF run[2] - run[1] < 2 * nullif(current_setting('levada.marks', true), '')::int THEN
    command := levada.mark_turn(NEW.number);
    PERFORM set_config('levada.quiet', ARRAY[CASE WHEN command = run[2] + 2 THEN run[1] ELSE command END, command]::text, true);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION levada.anyone_may_set(setting text) RETURNS boolean LANGUAGE sql
RETURN coalesce((SELECT context = 'user' FROM pg_catalog.pg_settings WHERE lower(name) = lower($1)), strpos($1, '.') > 0);

-- begin_turn changes the search path, so it can have none of its own. From Postgres 18, a trigger runs as the role that queued it.
-- The app's triggers then need no change of role, and this one has Levada's rights, which it must not lend.
CREATE OR REPLACE FUNCTION levada.begin_turn() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
  turns   CONSTANT pg_catalog.text := pg_catalog.current_setting('levada.turns', true);
  line    pg_catalog.text := pg_catalog.split_part(turns, pg_catalog.concat(E'\n', NEW.number, E'\t'), 2);
  setting pg_catalog.record;
BEGIN
  IF line OPERATOR(pg_catalog.=) '' THEN
    line := pg_catalog.split_part(turns, E'\n0\t', 2);
  END IF;
  IF line IS NULL OR line OPERATOR(pg_catalog.=) '' THEN
    RETURN NULL;
  END IF;
  FOR setting IN SELECT * FROM pg_catalog.json_to_recordset(pg_catalog.split_part(line, E'\n', 1)::pg_catalog.json)
    AS (name pg_catalog.text, value pg_catalog.text)
  LOOP
    IF pg_catalog.current_setting('server_version_num')::int OPERATOR(pg_catalog.>=) 180000 THEN
      CONTINUE WHEN NOT levada.anyone_may_set(setting.name);
    END IF;
    PERFORM pg_catalog.set_config(setting.name, setting.value, true);
  END LOOP;
  RETURN NULL;
END $$;

DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'levada.turn'::regclass) THEN
    CREATE CONSTRAINT TRIGGER turn_begins AFTER INSERT ON levada.turn INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION levada.begin_turn();
    CREATE CONSTRAINT TRIGGER turn_repeats AFTER INSERT ON levada.turn INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION levada.repeat_turn();
    ALTER TABLE levada.turn ENABLE ALWAYS TRIGGER turn_begins, ENABLE ALWAYS TRIGGER turn_repeats;
  END IF;
END $$;

REVOKE ALL ON FUNCTION levada.mark_turn, levada.repeat_turn FROM PUBLIC;
