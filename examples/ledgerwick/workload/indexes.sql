SET maintenance_work_mem = '1GB';
CREATE EXTENSION IF NOT EXISTS pg_trgm;

-- The ORM indexes the columns that a developer has flagged, one at a time. A nullable one gets a partial index.
CREATE INDEX ON partner (company_id);
CREATE INDEX ON partner (parent_id);
CREATE INDEX ON partner (customer_id);
CREATE INDEX ON partner (full_name);
CREATE INDEX ON partner (reference) WHERE reference IS NOT NULL;
CREATE INDEX ON team_member (team_id);
CREATE INDEX ON team_member (user_id);
CREATE INDEX ON group_user (user_id, group_id);
CREATE INDEX ON category (path);
CREATE INDEX ON product (code);
CREATE INDEX ON product USING gin (name gin_trgm_ops);
CREATE INDEX ON stock (product_id);
CREATE INDEX ON lead (company_id);
CREATE INDEX ON lead (team_id);
CREATE INDEX ON lead (user_id);
CREATE INDEX ON lead (stage_id);
CREATE INDEX ON lead (priority);
CREATE INDEX ON lead (partner_id) WHERE partner_id IS NOT NULL;
CREATE INDEX ON lead USING gin (name gin_trgm_ops);
CREATE INDEX ON sale (company_id);
CREATE INDEX ON sale (user_id);
CREATE INDEX ON sale (partner_id);
CREATE INDEX ON sale (state);
CREATE INDEX ON sale USING gin (name gin_trgm_ops);
CREATE INDEX ON sale_line (sale_id);
CREATE INDEX ON sale_line (product_id) WHERE product_id IS NOT NULL;
CREATE INDEX ON invoice (company_id);
CREATE INDEX ON invoice (customer_id);
CREATE INDEX ON invoice (sale_id) WHERE sale_id IS NOT NULL;
CREATE INDEX ON invoice (issued_on);
CREATE INDEX ON invoice (due_on);
CREATE INDEX ON message (author_id);
CREATE INDEX ON follower (partner_id);
CREATE INDEX ON follower (record_id);
CREATE INDEX ON notification (message_id);
CREATE INDEX ON activity (user_id);
CREATE INDEX ON activity (record_id);
CREATE INDEX ON activity (due_on);

-- These were written by hand. Nothing indexes product.category_id, sale.team_id or a partner's e-mail address.
CREATE INDEX ON lead (user_id, team_id);
CREATE INDEX ON lead (priority DESC, id DESC) WHERE active IS TRUE;
CREATE INDEX ON sale (ordered_at DESC, id DESC);
CREATE UNIQUE INDEX ON invoice (name, company_id) WHERE state = 'posted';
CREATE INDEX ON invoice (company_id, state, payment_state, issued_on);
CREATE INDEX ON message (model, record_id);
CREATE INDEX ON message (model, record_id, id);
CREATE UNIQUE INDEX ON follower (model, record_id, partner_id);
CREATE INDEX ON notification (partner_id, is_read, message_id);

ALTER TABLE partner ADD FOREIGN KEY (company_id) REFERENCES company, ADD FOREIGN KEY (parent_id) REFERENCES partner;
ALTER TABLE group_user ADD FOREIGN KEY (group_id) REFERENCES access_group, ADD FOREIGN KEY (user_id) REFERENCES partner;
ALTER TABLE product ADD FOREIGN KEY (category_id) REFERENCES category;
ALTER TABLE stock ADD FOREIGN KEY (product_id) REFERENCES product;
ALTER TABLE lead ADD FOREIGN KEY (partner_id) REFERENCES partner, ADD FOREIGN KEY (stage_id) REFERENCES stage;
ALTER TABLE sale ADD FOREIGN KEY (partner_id) REFERENCES partner, ADD FOREIGN KEY (user_id) REFERENCES partner;
ALTER TABLE sale_line ADD FOREIGN KEY (sale_id) REFERENCES sale ON DELETE CASCADE, ADD FOREIGN KEY (product_id) REFERENCES product;
ALTER TABLE invoice ADD FOREIGN KEY (sale_id) REFERENCES sale, ADD FOREIGN KEY (customer_id) REFERENCES partner;
ALTER TABLE notification ADD FOREIGN KEY (message_id) REFERENCES message ON DELETE CASCADE;

VACUUM ANALYZE;
