\set n random(1, 1000000000)
WITH touched AS (
  UPDATE issue SET updated_at = now() WHERE id = (SELECT active_issue(project_of(:n))) RETURNING *
), said AS (
  INSERT INTO comment (id, issue_id, project_id, author_id, body)
  SELECT nextval('new_id'), id, project_id, someone_in(project_id, random(), :n % 4), phrase(:n, 150) FROM touched
  RETURNING id, author_id
)
INSERT INTO notification (id, person_id, issue_id, actor_id, comment_id)
SELECT nextval('new_id'), coalesce(assignee_id, creator_id), touched.id, author_id, said.id FROM touched, said;
