SET maintenance_work_mem = '512MB';

CREATE INDEX team_member_by_agent ON team_member (agent_id);
CREATE INDEX ticket_by_activity   ON ticket (team_id, updated_at DESC);
CREATE INDEX ticket_unsolved      ON ticket (team_id, urgency DESC, created_at) WHERE status < 'solved';
CREATE INDEX ticket_by_stake      ON ticket (team_id, at_stake DESC) WHERE status < 'solved';
CREATE INDEX ticket_by_assignee   ON ticket (assignee_id, due_at);
CREATE INDEX ticket_by_customer   ON ticket (tenant, customer_email, created_at DESC);
CREATE INDEX ticket_incidents     ON ticket (tenant, created_at DESC) WHERE incident;
CREATE INDEX message_by_ticket    ON message (ticket_id, created_at DESC);
CREATE INDEX share_by_agent       ON share (agent_id);
CREATE INDEX order_by_customer    ON "order" (tenant, customer_email, placed DESC);
CREATE INDEX article_by_worth     ON article (tenant, helpful DESC);

VACUUM (ANALYZE);
