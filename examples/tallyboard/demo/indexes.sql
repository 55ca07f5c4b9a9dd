UPDATE person SET name = full_name(id);

UPDATE project SET name = CASE id WHEN 1 THEN 'Company' ELSE one_of(
  'Platform|Mobile|Billing|Growth|Design System|Search|Integrations|Insights|Security|Editor|Support Tools|Data|Docs',
  ((id - 2) % 13 + 0.5) / 13) || CASE WHEN id > 79 THEN ' ' || id ELSE '' END END;
UPDATE project SET headline = news(id, 170), updated_at = now() WHERE id = 1;

UPDATE label SET name = one_of('Bug|Feature|Design|Performance|Customer|Security|Tech debt|Docs|API|Accessibility',
                               (id % 10 + 0.5) / 10);
UPDATE milestone SET name = 'Release 4.' || id % 5, due_at = now() + (id % 5 * 21 - 30) * interval '1 day';

UPDATE person SET name = demo_person.name FROM demo_person WHERE person.id = demo_person.id;
UPDATE member SET role = CASE person_id WHEN 1 THEN 'admin' ELSE 'member' END
WHERE person_id IN (SELECT id FROM demo_person);
UPDATE notification SET created_at = now() - (now() - created_at) / 80, read = created_at < past(0.3)
WHERE person_id IN (SELECT id FROM demo_person);

-- New issues get numbers that are short enough to say.
SELECT setval('new_id', issues() * 2);

UPDATE notification n SET (actor_id, comment_id) = (
  SELECT author_id, id FROM comment WHERE issue_id = n.issue_id ORDER BY created_at DESC LIMIT 1)
WHERE person_id IN (SELECT id FROM demo_person);
DELETE FROM notification WHERE person_id IN (SELECT id FROM demo_person) AND comment_id IS NULL;
