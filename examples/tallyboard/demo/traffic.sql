-- Keeps the demo's background traffic from looking like lost data. Its sessions set demo.traffic, and every other session
-- is a visitor's. The traffic's whole write is refused if it changes anything that a visitor has written, or if it acts
-- as one of the demo's people. An issue counts as one thing with its comments, labels, watchers and files.
CREATE SCHEMA demo;
CREATE TABLE demo.visited (thing text, id bigint, PRIMARY KEY (thing, id));

CREATE FUNCTION demo.is_traffic() RETURNS boolean STABLE RETURN current_setting('demo.traffic', true) = 'on';

-- Its arguments are the thing that a row is part of, the column with that thing's id, and any column with the person who
-- acts. It runs once the row is locked, and its queries see each visitor's commit until then.
CREATE FUNCTION demo.guard() RETURNS trigger LANGUAGE plpgsql SET search_path = public AS $$
DECLARE
  written jsonb := to_jsonb(CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END);
  thing_id bigint := written ->> TG_ARGV[1];
  -- Anybody may edit an issue that one of the demo's people has opened.
  actor bigint := CASE WHEN (TG_TABLE_NAME, TG_OP) <> ('issue', 'UPDATE') THEN written ->> TG_ARGV[2] END;
BEGIN
  IF demo.is_traffic() IS NOT TRUE THEN
    INSERT INTO demo.visited VALUES (TG_ARGV[0], thing_id) ON CONFLICT DO NOTHING;
  ELSIF EXISTS (SELECT FROM demo.visited WHERE (thing, id) = (TG_ARGV[0], thing_id))
     OR EXISTS (SELECT FROM demo_person WHERE id = actor) THEN
    RAISE 'the demo''s traffic leaves this % alone', TG_ARGV[0];
  END IF;
  RETURN NULL;
END $$;

CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON issue
  FOR EACH ROW EXECUTE FUNCTION demo.guard('issue', 'id', 'creator_id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON comment
  FOR EACH ROW EXECUTE FUNCTION demo.guard('issue', 'issue_id', 'author_id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON issue_label
  FOR EACH ROW EXECUTE FUNCTION demo.guard('issue', 'issue_id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON watcher
  FOR EACH ROW EXECUTE FUNCTION demo.guard('issue', 'issue_id', 'person_id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON attachment
  FOR EACH ROW EXECUTE FUNCTION demo.guard('issue', 'issue_id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON person
  FOR EACH ROW EXECUTE FUNCTION demo.guard('person', 'id', 'id');
CREATE TRIGGER guard AFTER INSERT OR UPDATE OR DELETE ON member
  FOR EACH ROW EXECUTE FUNCTION demo.guard('person', 'person_id', 'person_id');
CREATE TRIGGER guard AFTER UPDATE OR DELETE ON notification
  FOR EACH ROW EXECUTE FUNCTION demo.guard('notification', 'id', 'person_id');

-- The app measures its lag by the company's row, so the traffic goes on changing that row's time under a visitor's headline.
CREATE FUNCTION demo.keep_headline() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF demo.is_traffic() IS NOT TRUE THEN
    INSERT INTO demo.visited VALUES ('project', NEW.id) ON CONFLICT DO NOTHING;
  ELSIF EXISTS (SELECT FROM demo.visited WHERE (thing, id) = ('project', NEW.id)) THEN
    NEW.headline := OLD.headline;
  END IF;
  RETURN NEW;
END $$;

CREATE TRIGGER guard BEFORE UPDATE ON project FOR EACH ROW EXECUTE FUNCTION demo.keep_headline();
