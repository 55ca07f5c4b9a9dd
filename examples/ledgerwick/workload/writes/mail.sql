-- An e-mail arrives on an order or a lead, and its followers are notified.
\set n random(1, 1000000000)
WITH made AS (
  INSERT INTO message (model, record_id, author_id, body)
  SELECT model, id, CASE model WHEN 'sale' THEN buyer(id) ELSE prospect(id) END, '<p>' || prose(:n, 71, 40) || '</p>'
  FROM (SELECT CASE WHEN :n % 2 = 0 THEN 'sale' ELSE 'lead' END AS model,
               recent(CASE WHEN :n % 2 = 0 THEN sales() ELSE leads() END, draw(:n, 70)) AS id) r
  RETURNING id, model, record_id
)
INSERT INTO notification (message_id, partner_id) SELECT made.id, partner_id FROM made JOIN follower USING (model, record_id);
