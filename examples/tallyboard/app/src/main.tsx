import "@fontsource-variable/inter";
import { LevadaProvider } from "@levada/react";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { Router } from "wouter";
import { client } from "./data/client.ts";
import "./data/files.ts";
import { keepForOffline } from "./offline.ts";
import { App } from "./shell/App.tsx";
import { useLocationWithUser, withUser } from "./shell/router.ts";
import "./styles/base.css";
import "./styles/shell.css";
import "./styles/pages.css";

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <LevadaProvider client={client}>
      <Router hook={useLocationWithUser} hrefs={withUser}>
        <App />
      </Router>
    </LevadaProvider>
  </StrictMode>,
);

keepForOffline().catch((error) => console.warn("the page will not load offline:", error));
