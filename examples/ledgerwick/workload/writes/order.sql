-- A new order, with its lines, its follower and its first message. Half come from the shop and are confirmed at once.
\set n random(1, 1000000000)
WITH lines AS MATERIALIZED (
  SELECT k, some_product(draw(:n::bigint * 256 + k, 42)) AS product FROM generate_series(1, lines_of(:n)) k
), made AS (
  INSERT INTO sale (company_id, team_id, user_id, partner_id, name, state, invoice_status, total)
  SELECT company_of(p), team_of(salesperson(p)), salesperson(p), p, 'S' || nextval('new_id'),
         CASE WHEN draw(:n, 70) < 0.5 THEN 'confirmed' ELSE 'draft' END, CASE WHEN draw(:n, 70) < 0.5 THEN 'due' ELSE 'none' END,
         (SELECT sum(price_of(product)) FROM lines)
  FROM buyer(:n) p RETURNING id, user_id
), lined AS (
  INSERT INTO sale_line (sale_id, position, product_id, quantity, unit_price) SELECT id, k * 10, product, 1, price_of(product) FROM made, lines
), followed AS (
  INSERT INTO follower (model, record_id, partner_id) SELECT 'sale', id, user_id FROM made
)
INSERT INTO message (model, record_id, author_id, internal, body) SELECT 'sale', id, user_id, true, '<p>Order created</p>' FROM made;
