import "@fontsource-variable/inter";
import { LevadaProvider } from "@levada/react";
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { client } from "./data/client.ts";
import { keepForOffline } from "./offline.ts";
import { App } from "./shell/App.tsx";
import "./styles/base.css";
import "./styles/shell.css";
import "./styles/pages.css";

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <LevadaProvider client={client}>
      <App />
    </LevadaProvider>
  </StrictMode>,
);

keepForOffline().catch((error) => console.warn("the page will not load offline:", error));
