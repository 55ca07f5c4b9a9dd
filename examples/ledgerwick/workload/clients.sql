-- Two clients in five are employees, each with one kind of list and a form open. The others are customers, in the shop
-- or in the portal. An employee's token lists their companies, and one in eight works for all five.
SELECT line FROM (
  SELECT n, json_build_object(
    'claims', json_build_object('sub', u, 'sees_shared', true,
                                'zone', ('{Europe/Berlin,America/Chicago,Europe/London,Europe/Zurich,Europe/Lisbon}'::text[])[company],
                                'companies', CASE WHEN draw(u, 60) < 0.125 THEN '{1,2,3,4,5}' ELSE ARRAY[company] END),
    'panes', json_strip_nulls(json_build_object(
      'office', json_build_array(json_build_object('company', company)),
      list, (SELECT json_agg(CASE list
          WHEN 'my_pipeline' THEN json_build_object('user', u)
          WHEN 'team_pipeline' THEN json_build_object('team', team_of(u))
          WHEN 'my_quotations' THEN json_build_object('user', u)
          WHEN 'orders' THEN json_build_object('company', company, 'before',
            to_char(CASE WHEN k < 5 THEN '2100-01-01' ELSE dated(recent(sales(), draw(n * 8 + k, 61)), sales()) END, 'YYYY-MM-DD"T"HH24:MI:SS"Z"'))
          WHEN 'contacts' THEN json_build_object('after', CASE WHEN k < 4 THEN '' ELSE proper(n * 8 + k, 62) END)
          WHEN 'overdue' THEN json_build_object('company', company, 'today', '2026-01-01')
          ELSE json_build_object('company', company) END) FROM generate_series(0, 7) k),
      'sale_form', CASE WHEN list NOT LIKE '%pipeline' THEN (SELECT json_agg(json_build_object('sale', id))
          FROM (SELECT id FROM sale WHERE user_id = u ORDER BY id + 0 DESC LIMIT 12) s) END,
      'lead_form', CASE WHEN list LIKE '%pipeline' THEN (SELECT json_agg(json_build_object('lead', id))
          FROM (SELECT id FROM lead WHERE user_id = u AND active ORDER BY id + 0 DESC LIMIT 12) l) END,
      'reports', CASE WHEN list = 'to_invoice' AND n % 5 = 0 THEN json_build_array(json_build_object('company', company)) END,
      'accounts', CASE WHEN list = 'overdue' AND n % 5 = 0 THEN json_build_array(json_build_object('company', company)) END,
      'pick_partner', (SELECT json_agg(json_build_object('pattern', '%' || left(proper(customer_of(some_contact(company, draw(n * 16 + k, 63))), 15), letters) || '%'))
          FROM generate_series(0, 9) k, generate_series(2, 6) letters WHERE n % 200 = 5),
      'find_order', (SELECT json_agg(json_build_object('pattern', '%' || CASE WHEN k % 2 = 0 THEN recent(sales(), draw(n * 16 + k, 64))::text
            ELSE proper(customer_of(some_contact(company, draw(n * 16 + k, 63))), 15) END || '%'))
          FROM generate_series(0, 15) k WHERE n % 200 = 41)))) AS line
  FROM generate_series(:first::bigint, :last) n,
       LATERAL (SELECT (1 + (n / 5 * 2 + n % 5) * 7919 % staff())::int AS u) who, company_of(u) company,
       LATERAL (SELECT CASE WHEN draw(u, 21) < 0.06 THEN 'overdue' WHEN draw(u, 21) < 0.1 THEN 'to_invoice'
         ELSE ('{my_pipeline,team_pipeline,my_quotations,orders,contacts}'::text[])[width_bucket(draw(n, 65), '{0,0.3,0.45,0.7,0.9}'::float8[])] END AS list) l
  WHERE n % 5 < 2
  UNION ALL
  SELECT n, json_build_object(
    'claims', json_build_object('sub', u, 'customer', customer_of(u), 'companies', '[]'::json),
    'panes', json_strip_nulls(json_build_object(
      'site', json_build_array(json_build_object('company', company)),
      'portal', CASE WHEN n % 5 = 2 THEN json_build_array(json_build_object('company', company)) END,
      'portal_order', (SELECT json_agg(json_build_object('sale', id))
          FROM (SELECT id FROM sale WHERE n % 5 = 2 AND partner_id = u AND state <> 'draft' ORDER BY id + 0 DESC LIMIT 6) s),
      CASE WHEN n % 4 = 0 THEN 'shop_by_price' ELSE 'shop' END,
        (SELECT json_agg(json_build_object('company', company, 'path', path || '%'))
         FROM generate_series(0, 7) k JOIN category ON id = 1 + floor(130 * power(draw(n * 8 + k, 66), 3)) WHERE n % 5 > 2),
      'product', (SELECT json_agg(json_build_object('company', company, 'product', id))
          FROM generate_series(0, 15) k JOIN product ON id = some_product(draw(n * 16 + k, 67)) WHERE n % 5 > 2 AND active AND published),
      'shop_search', (SELECT json_agg(json_build_object('company', company, 'pattern', '%' || sought(n * 16 + k) || '%'))
          FROM generate_series(0, 15) k WHERE n % 50 = 3))))
  FROM generate_series(:first::bigint, :last) n, buyer(recent(sales(), draw(n, 68))) u, company_of(u) company
  WHERE n % 5 >= 2
) lines ORDER BY n;
