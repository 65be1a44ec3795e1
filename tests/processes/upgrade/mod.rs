//! All that earlier releases stored opens whole. README.md describes the data.

/// Runs each function as one test for each release.
macro_rules! for_each_release {
    ($($name:ident,)*) => {$(
        mod $name {
            use crate::upgrade::fixture::Release;

            #[tokio::test]
            async fn f09cd06() -> anyhow::Result<()> {
                super::$name(Release::Format1).await
            }

            #[tokio::test]
            async fn e7cabca() -> anyhow::Result<()> {
                super::$name(Release::Format2).await
            }

            #[tokio::test]
            async fn v0_6_0() -> anyhow::Result<()> {
                super::$name(Release::V0_6).await
            }

            #[tokio::test]
            async fn v0_7_0() -> anyhow::Result<()> {
                super::$name(Release::V0_7).await
            }

            #[tokio::test]
            async fn v0_8_0() -> anyhow::Result<()> {
                super::$name(Release::V0_8).await
            }

            #[tokio::test]
            async fn v0_9_0() -> anyhow::Result<()> {
                super::$name(Release::V0_9).await
            }

            #[tokio::test]
            async fn v0_10_0() -> anyhow::Result<()> {
                super::$name(Release::V0_10).await
            }
        }
    )*};
}

mod amending;
mod answers;
mod books;
mod closed;
mod fixture;
mod forged;
mod format_2;
mod format_3;
mod former_keys;
mod lied_to;
mod moved;
mod old_sweeps;
mod open;
mod pruned;
mod wallet;
